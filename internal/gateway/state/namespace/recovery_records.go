package namespace

import "duplexfs.dev/duplexfs/internal/api/model"

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Clearing Annotation AnnotationList

// Clearing is the request and the response of Clear.
type Clearing struct {
	// Start is the first key of the next batch. It is empty in the first request and in the last response.
	Start []byte
	// CounterFloor exceeds every inode, lease and message number that any shard has used.
	CounterFloor uint64
}

// Annotation is the part of an entry that the bucket does not store.
type Annotation struct {
	// Path is a key prefix and a name.
	Path               string
	ExtendedAttributes []model.ExtendedAttribute
	Conflict           *Conflict
	// Location is set for ApplyAnnotation.
	Location model.Location
}

// AnnotationList is the request of StoreAnnotations. An annotation without content is deleted.
type AnnotationList struct{ Annotations []Annotation }
