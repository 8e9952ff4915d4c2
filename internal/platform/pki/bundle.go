package pki

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// The file names of a TLS directory. AuthorityKeyFile exists only where certificates are issued.
const (
	AuthorityFile    = "ca.crt"
	AuthorityKeyFile = "ca.key"
	CertificateFile  = "tls.crt"
	KeyFile          = "tls.key"
)

// Bundle is the content of a TLS directory.
type Bundle struct {
	AuthorityPEM   []byte // One or more trusted authorities.
	CertificatePEM []byte
	KeyPEM         []byte
}

// ReadBundle reads a TLS directory without validating its content.
func ReadBundle(directory string) (Bundle, error) {
	var contents [3][]byte
	for index, name := range []string{AuthorityFile, CertificateFile, KeyFile} {
		var err error
		if contents[index], err = os.ReadFile(filepath.Join(directory, name)); err != nil {
			return Bundle{}, fmt.Errorf("read TLS directory: %w", err)
		}
	}
	return Bundle{AuthorityPEM: contents[0], CertificatePEM: contents[1], KeyPEM: contents[2]}, nil
}

// Save replaces each file of directory atomically, readable by the owner only. A rotation that
// keeps the key is therefore atomic as a whole.
func (b Bundle) Save(directory string) error {
	return writeFiles(directory, pemFile{AuthorityFile, b.AuthorityPEM}, pemFile{KeyFile, b.KeyPEM},
		pemFile{CertificateFile, b.CertificatePEM})
}

type pemFile struct {
	name    string
	content []byte
}

func writeFiles(directory string, files ...pemFile) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer handle.Close()
	var owner unix.Stat_t
	if err := unix.Fstat(int(handle.Fd()), &owner); err != nil {
		return err
	}
	for _, file := range files {
		if err := writeFile(filepath.Join(directory, file.name), file.content, &owner); err != nil {
			return fmt.Errorf("write %s in %s: %w", file.name, directory, err)
		}
	}
	return handle.Sync()
}

// writeFile replaces path. Root gives the file to owner, so that a service account can still read it.
func writeFile(path string, content []byte, owner *unix.Stat_t) error {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)),
		renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if _, err := file.Write(content); err != nil {
		return err
	}
	if os.Geteuid() == 0 {
		if err := file.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
			return err
		}
	}
	return file.CloseAtomicallyReplace()
}
