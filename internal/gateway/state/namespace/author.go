package namespace

import "duplexfs.dev/duplexfs/internal/api/model"

// author is the host and the user that made a file-side change.
type author struct {
	host string
	user model.User
}

// bucketAuthor is the author of a conflict copy whose content an object client wrote.
var bucketAuthor = author{host: BucketHost}

// BucketHost is the host of a change whose content an object client wrote.
const BucketHost = "bucket"

func (s *EntrySync) getAuthor() author { return author{s.Host, s.User} }

func (s *EntrySync) setAuthor(writer author) { s.Host, s.User = writer.host, writer.user }
