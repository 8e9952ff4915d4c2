package objects

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

// MaxPartNumber is the limit on the parts of a multipart upload.
const MaxPartNumber = 10_000

func makePartKey(upload Rank, number int) []byte {
	return kv.MakeKey(tableParts, uint64(upload), uint64(number))
}

func listParts(reader kv.Reader, upload Rank, marker, limit int) (parts []*Version) {
	if limit > 0 {
		reader.Scan(makePartKey(upload, marker+1), makePartKey(upload+1, 0), func(_, value []byte) bool {
			parts = append(parts, kv.DecodeRecord[Version](value))
			return len(parts) < limit
		})
	}
	return parts
}

func getUpload(view *statemachine.View, request *UploadRequest) (*UploadResponse, error) {
	upload := kv.GetRecord[Version](view, request.Name.makeUploadKey(request.Upload))
	if upload == nil {
		return &UploadResponse{IsMisrouted: isMisrouted(view, &request.Name)}, nil
	}
	return &UploadResponse{
		Upload: upload, Parts: listParts(view, request.Upload, request.PartMarker, request.PartLimit),
	}, nil
}

func (w *writer) hasUpload(mutation *Mutation) bool {
	return w.txn.Get(mutation.Name.makeUploadKey(mutation.Version.Upload)) != nil
}

func (w *writer) createUpload(mutation *Mutation) Result {
	upload := mutation.Version
	upload.Upload = w.allocateRank()
	upload.Summary.Rank, upload.Summary.Modified = upload.Upload, w.txn.Time
	kv.SetRecord(w.txn, mutation.Name.makeUploadKey(upload.Upload), upload)
	return Result{Summary: upload.Summary}
}

func (w *writer) putPart(mutation *Mutation) Result {
	if !w.hasUpload(mutation) {
		return Result{Code: s3error.NoSuchUpload}
	}
	part := mutation.Version
	part.Parts[0].Rank, part.Summary.Modified = w.allocateRank(), w.txn.Time
	w.retainContent(&part.Content)
	key := makePartKey(part.Upload, part.Parts[0].Number)
	if previous := kv.GetRecord[Version](w.txn, key); previous != nil {
		w.releaseContent(&previous.Content)
	}
	kv.SetRecord(w.txn, key, part)
	return Result{Summary: part.Summary}
}

// completeUpload ranks the new version by the initiation of its upload, as Amazon S3 does in a
// versioned bucket. So an unconditional completion can land below a later write.
func (w *writer) completeUpload(mutation *Mutation) Result {
	if !w.hasUpload(mutation) {
		return Result{Code: s3error.NoSuchUpload}
	}
	version := mutation.Version
	for _, expected := range version.Parts {
		part := kv.GetRecord[Version](w.txn, makePartKey(version.Upload, expected.Number))
		if part == nil || part.Parts[0].Rank != expected.Rank {
			return Result{Code: s3error.InvalidPart}
		}
		version.Content.Extents = append(version.Content.Extents, part.Content.Extents...)
	}
	if code := checkCondition(w.txn, mutation); code != "" {
		return Result{Code: code}
	}
	isSuperseded := hasNewerVersion(w.txn, &mutation.Name, version.Upload)
	if isSuperseded && mutation.Condition != (Condition{}) {
		return Result{Code: s3error.ConditionalRequestConflict}
	}

	w.retainContent(&version.Content)
	w.abortUpload(mutation)
	if mutation.Versioning == VersioningEnabled {
		version.Summary.Rank = version.Upload
		w.storeVersion(&mutation.Name, version, !isSuperseded)
	} else {
		w.addNewest(mutation, version)
	}
	w.addEvent(mutation, mutation.Event, version.Summary)
	return Result{Summary: version.Summary}
}

func (w *writer) abortUpload(mutation *Mutation) Result {
	if !w.hasUpload(mutation) {
		return Result{Code: s3error.NoSuchUpload}
	}
	upload := mutation.Version.Upload
	for _, part := range listParts(w.txn, upload, 0, MaxPartNumber) {
		w.releaseContent(&part.Content)
		w.txn.Delete(makePartKey(upload, part.Parts[0].Number))
	}
	w.txn.Delete(mutation.Name.makeUploadKey(upload))
	return Result{}
}
