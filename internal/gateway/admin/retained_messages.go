package admin

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:vartuple retainedListRequest retainedCopyRequest

// retainedListRequest has the arguments of versions.ListRetainedCopies.
type retainedListRequest struct {
	Source, Cursor string
	FileLimit      int
}

type retainedCopyRequest struct {
	Key     string
	Deletes bool
}
