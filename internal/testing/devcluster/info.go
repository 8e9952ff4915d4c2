package devcluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
)

// InfoFile is the name of the file in the cluster directory that holds Info while the cluster serves.
const InfoFile = "cluster.json"

// Info describes a running cluster to tools. Its JSON form is written atomically, and later versions may add fields.
type Info struct {
	S3Endpoint string `json:"s3_endpoint"`
	Region     string `json:"region"`
	Bucket     string `json:"bucket"`
	Prefix     string `json:"prefix,omitempty"`
	AccessKey  string `json:"access_key"`
	SecretKey  string `json:"secret_key"`
	QueueURL   string `json:"queue_url,omitempty"`

	// S3Endpoints, if set, has one endpoint for each store node. The claims benchmark uses them equally.
	S3Endpoints []string `json:"s3_endpoints,omitempty"`

	StoreProfile      string        `json:"store_profile,omitempty"`
	BaseLayer         simdata.Layer `json:"base_layer,omitzero"`
	AdminTLSDirectory string        `json:"admin_tls_dir"`
	// LostEventLog is set if the simulated store runs on this machine.
	LostEventLog control.LostEventLog `json:"lost_event_log,omitempty"`
	// RoundTrip is the injected one. EchoAddresses are where the network floor is measured.
	RoundTrip     time.Duration `json:"round_trip,omitempty"`
	EchoAddresses []string      `json:"echo_addresses,omitempty"`

	// NFSAddresses has one address for each gateway, if they serve NFS.
	NFSAddresses []string `json:"nfs_addresses,omitempty"`

	Mounts   []MountInfo `json:"mounts"`
	Gateways []NodeInfo  `json:"gateways"`
	Stores   []NodeInfo  `json:"stores"`
}

// MountInfo describes one mount process.
type MountInfo struct {
	Host         string `json:"host"`
	Path         string `json:"path"`
	PID          int    `json:"pid"`
	DebugAddress string `json:"debug_address,omitempty"`
}

// NodeInfo describes one gateway or store process.
type NodeInfo struct {
	ID           int    `json:"id"`
	PID          int    `json:"pid"`
	Address      string `json:"address"`
	HTTPAddress  string `json:"http_address,omitempty"`
	DebugAddress string `json:"debug_address,omitempty"`
}

// ReadInfo parses a cluster.json file.
func ReadInfo(path string) (*Info, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster description: %w", err)
	}
	info := &Info{}
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), info); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return info, nil
}

// GetGatewayAddresses returns the RPC address of each gateway.
func (i *Info) GetGatewayAddresses() []string {
	addresses := make([]string, len(i.Gateways))
	for index, gateway := range i.Gateways {
		addresses[index] = gateway.Address
	}
	return addresses
}

// LoadAuthority returns the authority that signs the certificates of hosts. It is beside AdminTLSDirectory.
func (i *Info) LoadAuthority() (*pki.Authority, error) {
	return pki.LoadAuthority(filepath.Join(filepath.Dir(i.AdminTLSDirectory), "ca"))
}

// GetMountPaths returns the mount point of each host.
func (i *Info) GetMountPaths() []string {
	paths := make([]string, len(i.Mounts))
	for index, mount := range i.Mounts {
		paths[index] = mount.Path
	}
	return paths
}

// StoreAdmin returns a client of the simulated store's admin API.
func (i *Info) StoreAdmin() *control.Client {
	return &control.Client{
		Endpoint: i.S3Endpoint, Region: i.Region, Root: control.Credentials{AccessKey: i.AccessKey, SecretKey: i.SecretKey},
	}
}

// GetAWSEnvironment returns the variables that make an AWS client use the bucket's credentials and
// no other credential source.
func (i *Info) GetAWSEnvironment() []string {
	return formatAWSEnvironment(i.Region, control.Credentials{AccessKey: i.AccessKey, SecretKey: i.SecretKey})
}

func formatAWSEnvironment(region string, credentials control.Credentials) []string {
	return []string{
		"AWS_ACCESS_KEY_ID=" + credentials.AccessKey, "AWS_SECRET_ACCESS_KEY=" + credentials.SecretKey,
		"AWS_REGION=" + region, "AWS_DEFAULT_REGION=" + region, "AWS_EC2_METADATA_DISABLED=true",
	}
}

// IsStoreSimulated reports whether StoreAdmin can be used.
func (i *Info) IsStoreSimulated() bool { return i.StoreProfile != "" }
