// Package acl finds the files of another file system whose access depends on an access control list.
//
// duplexfs stores only an owner, a group and a mode. With an ACL the mode's group bits are the ACL's mask, so a copy
// that keeps only the mode can open the file to its whole group.
package acl

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	nfs4Attribute = "system.nfs4_acl"
	// maxValueBytes is Linux's limit for an extended attribute.
	maxValueBytes = 64 << 10
)

// Linux stores these only if the mode cannot express them.
var posixAttributes = []string{"system.posix_acl_access", "system.posix_acl_default"}

// FindFiles calls report for each file or directory below root, inclusive, that has an ACL beyond its mode.
func FindFiles(root string, report func(path string)) error {
	root, err := filepath.EvalSymlinks(root)
	if err != nil {
		return err
	}
	value := make([]byte, maxValueBytes)
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var isFound bool
		if err == nil && entry.Type() != fs.ModeSymlink {
			isFound, err = hasACL(path, entry, value)
		}
		if isFound {
			report(path)
		}
		if errors.Is(err, fs.ErrNotExist) { // The tree is still in use.
			return nil
		}
		return err
	})
}

func hasACL(path string, entry fs.DirEntry, value []byte) (bool, error) {
	for _, name := range slices.Concat(posixAttributes, []string{nfs4Attribute}) {
		byteCount, err := unix.Lgetxattr(path, name, value)
		switch {
		case errors.Is(err, unix.ENODATA), errors.Is(err, unix.ENOTSUP):
			continue
		case err != nil:
			return false, fmt.Errorf("read %s of %q: %w", name, path, err)
		case name != nfs4Attribute:
			return true, nil
		}
		info, err := entry.Info()
		return err == nil && !isEquivalentToMode(value[:byteCount], info.Mode()), err
	}
	return false, nil
}

// The fields of an NFSv4 access control entry, from section 6.2.1 of RFC 7530.
const (
	typeAllow       = 0
	typeDeny        = 1
	flagInheritOnly = 0x8
	maskRead        = 0x1
	maskWrite       = 0x2
	maskExecute     = 0x20
)

// isEquivalentToMode reports whether the NFSv4 ACL in encoded names no user or group, and grants the file's group and
// others at least what mode does. An NFSv4 server returns an ACL for every file.
func isEquivalentToMode(encoded []byte, mode fs.FileMode) bool {
	const countBytes, headerBytes = 4, 16
	if len(encoded) < countBytes {
		return false
	}
	var group, others rights
	for encoded = encoded[countBytes:]; len(encoded) >= headerBytes; {
		getField := func(index int) uint32 { return binary.BigEndian.Uint32(encoded[4*index:]) }
		kind, flags, mask, nameBytes := getField(0), getField(1), getField(2), int(getField(3))
		entryBytes := headerBytes + (nameBytes+3)&^3
		if entryBytes > len(encoded) {
			return false
		}
		if flags&flagInheritOnly != 0 {
			mask = 0
		}
		switch string(encoded[headerBytes : headerBytes+nameBytes]) {
		case "OWNER@":
		case "GROUP@":
			group.applyEntry(kind, mask)
		case "EVERYONE@":
			group.applyEntry(kind, mask)
			others.applyEntry(kind, mask)
		default:
			return false
		}
		encoded = encoded[entryBytes:]
	}
	return len(encoded) == 0 && group.includes(mode>>3) && others.includes(mode)
}

// rights accumulates the entries for one class of users. The first entry that names a right decides it.
type rights struct{ allowed, denied uint32 }

func (r *rights) applyEntry(kind, mask uint32) {
	switch kind {
	case typeAllow:
		r.allowed |= mask &^ r.denied
	case typeDeny:
		r.denied |= mask
	}
}

// includes reports whether r allows what the lowest three bits of mode do.
func (r *rights) includes(mode fs.FileMode) bool {
	var required uint32
	for bit, mask := range []uint32{maskExecute, maskWrite, maskRead} {
		if mode>>bit&1 != 0 {
			required |= mask
		}
	}
	return required&^r.allowed == 0
}
