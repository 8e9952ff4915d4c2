package bench

import (
	"fmt"
	"slices"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

// ConflictMarker is part of the name of every conflict copy.
const ConflictMarker = ".conflict-"

// CompareNames returns an error unless a mount's files and a sorted bucket listing have the same
// names. It sorts fileNames.
func CompareNames(fileNames, objectNames []string) error {
	slices.Sort(fileNames)
	index := 0
	for index < min(len(fileNames), len(objectNames)) && fileNames[index] == objectNames[index] {
		index++
	}
	if index == max(len(fileNames), len(objectNames)) {
		return nil
	}
	return fmt.Errorf("the mount lists %d names and the bucket %d; the first difference is %q against %q", len(fileNames),
		len(objectNames),
		fileNames[index:min(index+1, len(fileNames))], objectNames[index:min(index+1, len(objectNames))])
}

// CheckDocument returns an error unless content, read from location, is intact and has the expected header.
func CheckDocument(location string, content []byte, expected simdata.Header) error {
	header, err := simdata.VerifyDocument(content)
	if err != nil {
		return fmt.Errorf("%s: %w", location, err)
	}
	if header != expected {
		return fmt.Errorf("%s has header %+v, expected %+v", location, header, expected)
	}
	return nil
}

// EditSize is the number of bytes that an edit rewrites.
const EditSize = 4096

// EditDocument changes the start of content, so that it is a valid document with header, and
// returns the changed bytes.
func EditDocument(content []byte, header simdata.Header) []byte {
	edited := content[:min(len(content), EditSize)]
	simdata.FillRandom(edited, header.Writer^header.Sequence)
	simdata.SealDocument(content, header)
	return edited
}
