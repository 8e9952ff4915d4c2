package bootstrap

import (
	"errors"
	"fmt"

	"duplexfs.dev/duplexfs/internal/platform/pki"
)

const maxSiteNumber = 99

// Site describes a cluster that continues the certificates of an earlier one. The zero value is a first cluster.
type Site struct {
	// Number is membership.Topology.Site.
	Number uint64
	// AuthorityDirectory has the result of `duplexfs certificate export-ca`.
	AuthorityDirectory string
}

// openAuthority returns the earlier cluster's authority, or a new one.
func (s Site) openAuthority() (*pki.Authority, error) {
	switch {
	case s == Site{}:
		return pki.NewAuthority()
	case s.AuthorityDirectory == "":
		return nil, errors.New("--site needs --authority")
	case s.Number < 2 || s.Number > maxSiteNumber:
		return nil, fmt.Errorf("--authority needs a --site from 2 to %d, above that of each earlier cluster, not %d",
			maxSiteNumber, s.Number)
	}
	authority, err := pki.LoadAuthority(s.AuthorityDirectory)
	if err != nil {
		return nil, fmt.Errorf("--authority: %w", err)
	}
	return authority, nil
}
