// Package bootstrap owns the preparation of a machine: its TLS directory, data directory and
// configuration file.
package bootstrap

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

const (
	// DefaultGatewayDirectory holds the data and the certificate of a gateway.
	DefaultGatewayDirectory = "/var/lib/duplexfs"
	// DefaultShardCount divides evenly among most cluster sizes up to 30.
	DefaultShardCount = 60
	// WebhookTokenSetting is the key of the token itself in enrollment.Enrollment.Settings.
	WebhookTokenSetting = "webhook-token"
)

// Options describes the machine to prepare.
type Options struct {
	// ConfigPath is the configuration file to create.
	ConfigPath string
	// Directory receives tls/ and, on a gateway, data/. The default is DefaultGatewayDirectory for a
	// gateway, and otherwise the directory of ConfigPath.
	Directory string
	// Gateway holds the keys of the gateway section. A gateway needs "advertise".
	Gateway map[string]string
}

// Result describes a prepared machine.
type Result struct {
	Role         string `json:"role"`
	Name         string `json:"name"`
	NodeID       uint64 `json:"node_id,omitempty"`
	ConfigPath   string `json:"config"`
	TLSDirectory string `json:"tls_dir"`
}

// InitializeCluster creates a certificate authority, and prepares the first gateway of a new cluster.
func InitializeCluster(options Options, site Site, shardCount, replicaCount int) (*Result, error) {
	if options.Gateway["bucket"] == "" {
		return nil, errors.New("--bucket is required")
	}
	if err := shard.ValidateCounts(shardCount, replicaCount); err != nil {
		return nil, err
	}
	authority, err := site.openAuthority()
	if err != nil {
		return nil, err
	}
	if err := options.prepareDirectories(pki.RoleNode); err != nil {
		return nil, err
	}
	founder := membership.Member{
		ID: membership.GetFirstNodeID(site.Number), Address: options.Gateway["advertise"], Zone: options.Gateway["zone"],
	}
	bundle, err := authority.IssueBundle(pki.Identity{
		Role: pki.RoleNode, Name: enrollment.GetNodeName(founder.ID), NodeID: founder.ID,
	}, pki.DefaultValidity)
	if err != nil {
		return nil, err
	}
	layout := placement.NewLayout([]membership.Member{founder}, shardCount, replicaCount)
	layout.Site = site.Number
	if err := errors.Join(authority.Save(options.getTLSDirectory()),
		shard.SaveTopology(options.getDataDirectory(), founder.ID, layout)); err != nil {
		return nil, err
	}
	return options.writeFiles(&enrollment.Enrollment{Bundle: bundle})
}

// JoinCluster redeems token at one of addresses, and prepares the machine for the token's role.
func JoinCluster(
	ctx context.Context, options Options, addresses []string, token *enrollment.Token, name string,
) (*Result, error) {
	for _, address := range addresses {
		if err := shard.ValidateAddress("gateway address", address); err != nil {
			return nil, err
		}
	}
	// Local checks come first, so that a mistake does not use up the token.
	if err := options.prepareDirectories(token.Role); err != nil {
		return nil, err
	}
	enrolled, err := enrollment.Join(ctx, addresses, token, name)
	if err != nil {
		return nil, err
	}
	return options.writeFiles(enrolled)
}

func (o *Options) getTLSDirectory() string  { return filepath.Join(o.Directory, "tls") }
func (o *Options) getDataDirectory() string { return filepath.Join(o.Directory, "data") }

// prepareDirectories validates o and creates the directories. It refuses to overwrite anything.
func (o *Options) prepareDirectories(role pki.Role) (err error) {
	if role == pki.RoleNode {
		o.Directory = cmp.Or(o.Directory, DefaultGatewayDirectory)
		if o.Gateway["advertise"] == "" {
			return errors.New("--advertise is required for a gateway")
		}
		if err := shard.ValidateAddress("--advertise", o.Gateway["advertise"]); err != nil {
			return err
		}
	} else if len(o.Gateway) > 0 {
		return fmt.Errorf("--%s applies to a gateway, but the token has role %s",
			slices.Sorted(maps.Keys(o.Gateway))[0], role)
	}
	if o.Directory, err = filepath.Abs(cmp.Or(o.Directory, filepath.Dir(o.ConfigPath))); err != nil {
		return err
	}
	if _, err := os.Lstat(o.ConfigPath); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s already exists: delete it, or choose another --config", o.ConfigPath))
	}
	if err := createWritableDirectory(filepath.Dir(o.ConfigPath), 0o755); err != nil {
		return err
	}
	for _, directory := range o.listPrivateDirectories(role) {
		if err := createWritableDirectory(directory, 0o700); err != nil {
			return err
		}
		entries, err := os.ReadDir(directory)
		if err != nil || slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" }) {
			return cmp.Or(err, fmt.Errorf("%s is not empty: delete it, or choose another --dir", directory))
		}
	}
	return nil
}

func (o *Options) listPrivateDirectories(role pki.Role) []string {
	if role == pki.RoleNode {
		return []string{o.getTLSDirectory(), o.getDataDirectory()}
	}
	return []string{o.getTLSDirectory()}
}

func createWritableDirectory(path string, mode fs.FileMode) error {
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	if err := unix.Access(path, unix.W_OK); err != nil {
		return &fs.PathError{Op: "write to", Path: path, Err: err}
	}
	return nil
}

func (o *Options) writeFiles(enrolled *enrollment.Enrollment) (*Result, error) {
	credentials, err := pki.NewCredentials(enrolled.Bundle)
	if err != nil {
		return nil, err
	}
	identity := credentials.Identity()
	if err := enrolled.Bundle.Save(o.getTLSDirectory()); err != nil {
		return nil, err
	}
	file := struct {
		Gateways     []string       `yaml:"gateways"`
		TLSDirectory string         `yaml:"tls-dir"`
		Gateway      map[string]any `yaml:"gateway,omitempty"`
	}{Gateways: enrolled.Addresses, TLSDirectory: o.getTLSDirectory()}
	if identity.Role == pki.RoleNode {
		address := o.Gateway["advertise"]
		others := slices.DeleteFunc(enrolled.Addresses, func(other string) bool { return other == address })
		file.Gateways = append([]string{address}, others...)
		file.Gateway = map[string]any{"data-dir": o.getDataDirectory(), "listen": getListenAddress(address), "join": others}
		if err := o.adaptWebhook(enrolled.Settings); err != nil {
			return nil, err
		}
		for _, settings := range []map[string]string{enrolled.Settings, o.Gateway} {
			for key, value := range settings {
				file.Gateway[key] = value
			}
		}
	}
	var content bytes.Buffer
	encoder := yaml.NewEncoder(&content)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(file), o.inheritOwner(identity.Role)); err != nil {
		return nil, err
	}
	result := &Result{identity.Role.String(), identity.Name, identity.NodeID, o.ConfigPath, o.getTLSDirectory()}
	return result, renameio.WriteFile(o.ConfigPath, content.Bytes(), 0o644, renameio.IgnoreUmask())
}

// adaptWebhook changes the webhook settings of another gateway into this one's. The token goes to a
// private file, and an address of the other machine becomes the advertised one.
func (o *Options) adaptWebhook(settings map[string]string) error {
	token, hasWebhook := settings[WebhookTokenSetting]
	if !hasWebhook {
		return nil
	}
	host, port, _ := net.SplitHostPort(settings["webhook-listen"])
	advertised, _, _ := net.SplitHostPort(o.Gateway["advertise"])
	if host != "" && !net.ParseIP(host).IsUnspecified() && isLoopback(host) == isLoopback(advertised) {
		settings["webhook-listen"] = net.JoinHostPort(advertised, port)
	}
	delete(settings, WebhookTokenSetting)
	settings["webhook-token-file"] = filepath.Join(o.getTLSDirectory(), "webhook.token")
	return renameio.WriteFile(settings["webhook-token-file"], []byte(token+"\n"), 0o600)
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// getListenAddress listens on every interface, unless advertised is a loopback address.
func getListenAddress(advertised string) string {
	host, port, _ := net.SplitHostPort(advertised)
	if isLoopback(host) {
		return advertised
	}
	return ":" + port
}

// inheritOwner gives the files that root has created to the owner of o.Directory, the service account.
func (o *Options) inheritOwner(role pki.Role) error {
	var owner unix.Stat_t
	if err := unix.Stat(o.Directory, &owner); err != nil || os.Geteuid() != 0 {
		return err
	}
	var failures error
	for _, directory := range o.listPrivateDirectories(role) {
		failures = errors.Join(failures, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			return cmp.Or(err, os.Lchown(path, int(owner.Uid), int(owner.Gid)))
		}))
	}
	return failures
}
