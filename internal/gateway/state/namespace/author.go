package namespace

import "duplexfs.dev/duplexfs/internal/api/model"

// Author is the host and the user that made a file-side change.
type Author struct {
	host string
	user model.User
}

// BucketAuthor is the author of a conflict copy whose content an object client wrote.
var BucketAuthor = Author{host: BucketHost}

// BucketHost is the host of a change whose content an object client wrote.
const BucketHost = "bucket"

func (s *EntrySync) getAuthor() Author { return Author{s.Host, s.User} }

func (s *EntrySync) setAuthor(writer Author) { s.Host, s.User = writer.host, writer.user }
