package namespace

// referToOwnObject corrects a hard link of cluster version 2, whose extents could refer to the version of another name
// although its own object has their bytes. That version can expire. It changes no byte and no chunk reference.
func (e *Entry) referToOwnObject() {
	source := e.Sync.Source
	if source == nil || e.Sync.Revision == 0 {
		return
	}
	for index := range e.Extents {
		if extent := &e.Extents[index]; extent.Object != nil && extent.Object.Key != source.Key &&
			extent.Revision <= e.Sync.Revision && extent.End() <= source.Size {
			extent.Object, extent.SourceOffset = source, extent.Offset
		}
	}
}
