package filestate

// BaseImportIndex returns the model.Stat.ImportIndex of the base. showsBase is false if h has truncated
// all of that away, or reads a conflict copy.
func (h *Handle) BaseImportIndex() (importIndex uint64, showsBase bool) {
	return h.base.Stat.ImportIndex, h.conflictCopy == nil && (h.retained > 0 || h.phase == Clean)
}
