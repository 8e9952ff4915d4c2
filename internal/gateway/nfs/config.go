package nfs

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// firstUnprivilegedPort is the lowest port that any user of a client can bind.
const firstUnprivilegedPort = 1024

// Config holds the settings of the server. AddFlags documents the fields.
type Config struct {
	ListenAddress string
	Exports       []string
}

// AddFlags binds the settings of the server.
func AddFlags(flags *pflag.FlagSet, c *Config) {
	flags.StringVar(&c.ListenAddress, "nfs-listen", ":2049", "address that serves NFSv4.1 if there is an --nfs-export")
	// NFS lets hosts use the bucket without new software. It is off because it trusts addresses instead of certificates
	// and has no encryption; turn it on for a network that only those hosts reach. See journal/decisions/nfs-server.md.
	flags.StringArrayVar(&c.Exports, "nfs-export", nil,
		"client networks and options, separated by spaces, such as '10.1.0.0/16 prefix=claims read-only'; "+
			"the other options are no-root-squash and any-port (repeatable; the first match applies)")
}

// Validate checks the exports.
func (c *Config) Validate() error {
	_, err := parseExports(c.Exports)
	return err
}

// export says what the clients of some networks may use.
type export struct {
	networks []netip.Prefix
	// prefix is "" or has the form "a/b/".
	prefix                                 string
	isReadOnly, trustsRoot, acceptsAnyPort bool
}

func parseExports(descriptions []string) (exports []*export, err error) {
	for _, description := range descriptions {
		parsed := &export{}
		for _, word := range strings.Fields(description) {
			err = errors.Join(err, parsed.parseWord(word))
		}
		if strings.ContainsAny(strings.TrimSpace(description), "\r\n") {
			err = errors.New("it has several lines; give each export as a value or a list item of its own")
		}
		if err == nil && len(parsed.networks) == 0 {
			err = errors.New("it names no client address")
		}
		if err != nil {
			return nil, fmt.Errorf("--nfs-export %q: %w", description, err)
		}
		exports = append(exports, parsed)
	}
	return exports, nil
}

func (e *export) parseWord(word string) error {
	path, isPrefix := strings.CutPrefix(word, "prefix=")
	switch {
	case word == "read-only":
		e.isReadOnly = true
	case word == "no-root-squash":
		e.trustsRoot = true
	case word == "any-port":
		e.acceptsAnyPort = true
	case isPrefix:
		path = strings.Trim(path, "/")
		if e.prefix != "" || !fs.ValidPath(path) || path == "." {
			return fmt.Errorf(`%s repeats the prefix, or has an empty, "." or ".." component`, word)
		}
		e.prefix = path + "/"
	default:
		return e.parseNetwork(word)
	}
	return nil
}

func (e *export) parseNetwork(word string) error {
	network, err := netip.ParsePrefix(word)
	address, addressErr := netip.ParseAddr(word)
	switch {
	case addressErr == nil:
		network = netip.PrefixFrom(address, address.BitLen())
	case err != nil:
		return fmt.Errorf("%q is not an address, a network, prefix=PATH, read-only, no-root-squash or any-port", word)
	case network != network.Masked():
		return fmt.Errorf("network %s has bits beyond its length: write %s or %s", word, network.Masked(),
			network.Addr())
	}
	if hasOption := e.prefix != "" || e.isReadOnly || e.trustsRoot || e.acceptsAnyPort; hasOption && len(e.networks) > 0 {
		return fmt.Errorf("network %s follows an option; an export lists its networks first", word)
	}
	e.networks = append(e.networks, network)
	return nil
}

// selectExport returns the first export that lists the address of peer.
func selectExport(exports []*export, peer netip.AddrPort) (*export, error) {
	for _, candidate := range exports {
		hasPeer := func(network netip.Prefix) bool { return network.Contains(peer.Addr()) }
		if !slices.ContainsFunc(candidate.networks, hasPeer) {
			continue
		}
		if peer.Port() >= firstUnprivilegedPort && !candidate.acceptsAnyPort {
			return nil, fmt.Errorf("source port %d is not privileged, and the export lacks any-port", peer.Port())
		}
		return candidate, nil
	}
	return nil, fmt.Errorf("no --nfs-export lists address %s", peer.Addr())
}
