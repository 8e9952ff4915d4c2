package enrollment

import (
	"encoding/base32"
	"errors"
	"io/fs"
	"regexp"
	"strings"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	tokenPrefix = "dfx1"
	secretBytes = 16
	// minValidity leaves several attempts for a renewal.
	minValidity = 10 * time.Minute
)

var (
	tokenEncoding   = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)
	namePattern     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)
	errInvalidToken = status.Errorf(status.PermissionDenied, "the token is unknown, revoked or expired")
)

// Token lets a machine obtain a certificate. It also authenticates the cluster to that machine.
type Token struct {
	// Role tells the joining machine what to set up. The cluster's own record decides the certificate.
	Role      pki.Role
	authority pki.Fingerprint
	secret    [secretBytes]byte
}

func (t *Token) encode() string {
	return tokenPrefix + "_" + t.Role.String() + "_" + tokenEncoding.EncodeToString(append(t.authority[:], t.secret[:]...))
}

// ParseToken ignores a byte order mark and surrounding white space. Its error does not quote text.
func ParseToken(text string) (*Token, error) {
	if parts := strings.Split(strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")), "_"); len(parts) == 3 &&
		parts[0] == tokenPrefix {
		role, roleErr := pki.ParseRole(parts[1])
		data, err := tokenEncoding.DecodeString(parts[2])
		if offset := len(pki.Fingerprint{}); roleErr == nil && err == nil && len(data) == offset+secretBytes {
			return &Token{role, pki.Fingerprint(data), [secretBytes]byte(data[offset:])}, nil
		}
	}
	return nil, errors.New("malformed join token: expected the one line that duplexfs token create prints")
}

func validateName(name string) error {
	if !namePattern.MatchString(name) {
		return status.Errorf(status.InvalidArgument, "name %q does not match %s", name, namePattern)
	}
	return nil
}

// Normalize validates g and gives Prefix the form "a/b/".
func (g *Grant) Normalize() error {
	if _, err := pki.ParseRole(g.Role.String()); err != nil {
		return status.Errorf(status.InvalidArgument, "%v", err)
	}
	if g.Role != pki.RoleHost && (g.Prefix != "" || g.ReadOnly || g.RootSquash) {
		return status.Errorf(status.InvalidArgument,
			"--prefix, --read-only and --root-squash apply to role host, not %s", g.Role)
	}
	if g.ValiditySeconds < int64(minValidity/time.Second) ||
		g.ValiditySeconds > int64(10*pki.DefaultValidity/time.Second) {
		return status.Errorf(status.InvalidArgument, "--validity %ds is not between %s and 10 years",
			g.ValiditySeconds, minValidity)
	}
	if path := strings.Trim(g.Prefix, "/"); path == "" {
		g.Prefix = ""
	} else if fs.ValidPath(path) && path != "." {
		g.Prefix = path + "/"
	} else {
		return status.Errorf(status.InvalidArgument, `--prefix %q has an empty, "." or ".." component`, g.Prefix)
	}
	if g.Name == "" {
		return nil
	}
	return validateName(g.Name)
}

// Identity returns the identity that a certificate of g carries.
func (g *Grant) Identity() pki.Identity {
	return pki.Identity{
		Role: g.Role, Name: g.Name, NodeID: g.NodeID, Prefix: g.Prefix, ReadOnly: g.ReadOnly, RootSquash: g.RootSquash,
	}
}

// Validity returns the lifetime of a certificate of g.
func (g *Grant) Validity() time.Duration { return time.Duration(g.ValiditySeconds) * time.Second }
