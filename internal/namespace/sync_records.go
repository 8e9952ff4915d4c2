package namespace

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple EntrySync DirectorySync

// EntrySync relates an inode to the bucket. It moves with the inode.
type EntrySync struct {
	// Host made the last file-side change.
	Host string
}

// DirectorySync holds the progress of a directory's listing and move.
type DirectorySync struct {
	// WalkCursor is the last name that the move has marked.
	WalkCursor string
}
