package protocol

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple OverwriteReply

// OverwriteReply is what a host knows of its handles of one file.
type OverwriteReply struct {
	// Overwrite is nil unless a handle has truncated or overwritten the file, and has not saved that.
	Overwrite *UnsavedOverwrite
}
