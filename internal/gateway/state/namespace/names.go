package namespace

import (
	"cmp"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// GetKey returns the key of the entry name. That of a directory is its prefix.
func (d *Directory) GetKey(name string, kind model.Kind) string {
	if kind == model.KindDirectory {
		return d.Prefix + keymap.DecodeName(name) + "/"
	}
	return d.Prefix + keymap.DecodeName(name)
}

// checkNewName refuses a name that could not be exported.
func (d *Directory) checkNewName(name string, kind model.Kind) error {
	if kind != model.KindDirectory && keymap.DecodeName(name) == "" {
		return status.Errorf(status.InvalidArgument, "the key of file %q would be that of its directory", name)
	}
	if d.GetKey(name, kind) == keymap.ReservedPrefix {
		return status.Errorf(status.InvalidArgument, "prefix %q is reserved for the gateway", keymap.ReservedPrefix)
	}
	return cmp.Or(d.CheckKeyLength(name, kind), keymap.ValidateName(name))
}

// CheckKeyLength returns status.NameTooLong if the key of name exceeds d.KeyLimit.
func (d *Directory) CheckKeyLength(name string, kind model.Kind) error {
	if length := len(d.GetKey(name, kind)); length > d.KeyLimit {
		return status.Errorf(status.NameTooLong, "the key of %q would have %d bytes; the limit is %d", name,
			length, d.KeyLimit)
	}
	return nil
}
