package protocol

import (
	"os"
	"time"

	"duplexfs.dev/duplexfs/internal/model"
	"duplexfs.dev/duplexfs/internal/rpc"
	"duplexfs.dev/duplexfs/internal/wire"
)

// FileLeaseDuration turns on the prototype of read leases. It must be equal in all processes.
var FileLeaseDuration, _ = time.ParseDuration(os.Getenv("DUPLEXFS_FILE_LEASE"))

// RecallFile is called by a gateway on the connection of a read lease holder.
var RecallFile = rpc.NewMethod[model.Location, wire.Empty](499, "mount.recall_file")
