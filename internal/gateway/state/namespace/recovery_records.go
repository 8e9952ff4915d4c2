package namespace

import "duplexfs.dev/duplexfs/internal/api/model"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Clearing Annotation AnnotationList Remainder SurvivingEntry Departure ReportRow ReportRows

// Clearing is the request and the response of Clear.
type Clearing struct {
	// Start is the first key of the next batch. It is empty in the first request and in the last response.
	Start []byte
	// CounterFloor exceeds every inode, lease and message number that any shard has used.
	CounterFloor uint64
	// KeepsAuditTables means that ResetKeyRecords follows. Cluster versions 1 and 2 did not set it.
	KeepsAuditTables bool
}

// Annotation is the part of an entry that the bucket does not store.
type Annotation struct {
	// Path is a key prefix and a name.
	Path               string
	ExtendedAttributes []model.ExtendedAttribute
	Conflict           *Conflict
	// Location is set for ApplyAnnotation.
	Location model.Location
	// Permissions, if not nil, replace those of the entry.
	Permissions *model.Attributes
}

// AnnotationList is the request of StoreAnnotations. An annotation without content is deleted.
type AnnotationList struct{ Annotations []Annotation }

// Remainder is what a range of the rows of a suspended shard has and the bucket can lack.
type Remainder struct {
	Directories []Directory
	Entries     []SurvivingEntry
	Annotated   []model.Location
	// LastChangeTime is the latest of the range.
	LastChangeTime int64
	// Next starts the next range, and is empty after the last one.
	Next []byte
}

// SurvivingEntry is the part of an Entry that decides whether and where it is exported.
type SurvivingEntry struct {
	File          model.FileRef
	Change        uint64
	Revision      model.Revision
	RenameCount   uint64
	HasOtherNames bool
	Sync          EntrySync
	Predecessors  []Predecessor
	// DirectoryStat is nil unless the entry is a directory whose attributes are known.
	DirectoryStat *model.Stat
}

// Departure says that a program has taken an inode from a name on the shard.
type Departure struct {
	Inode model.InodeID
	// IsDestroyed is true for an unlink or a replacement, and false for a rename.
	IsDestroyed bool
	// Replacer is that of the Forward.
	Replacer model.InodeID
}

// ReportRow is a part of the report of a recovery.
type ReportRow struct {
	Name  string
	Value []byte
}

// ReportRows is the request of StoreReportRows. A row without a value is deleted.
type ReportRows struct{ Rows []ReportRow }
