package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

const (
	simulatedRegion = "us-east-1"
	simulatedBucket = "documents"
	simulatedQueue  = "changes"
)

func (c *Cluster) openAuthority(name string) (*pki.Authority, error) {
	directory := c.joinPath("tls", name)
	authority, err := pki.LoadAuthority(directory)
	if !errors.Is(err, fs.ErrNotExist) {
		return authority, err
	}
	if authority, err = pki.NewAuthority(); err != nil {
		return nil, err
	}
	return authority, authority.Save(directory)
}

// defineProcess issues a certificate and builds the arguments that all kinds of process share.
func (c *Cluster) defineProcess(subcommand string, authority *pki.Authority, identity pki.Identity) (*Process, error) {
	process := &Process{
		Name:         identity.Name,
		LogPath:      c.joinPath(logsDirectory, identity.Name+".log"),
		TLSDirectory: c.joinPath("tls", identity.Name),
		cluster:      c,
	}
	process.Args = []string{subcommand, "--tls-dir", process.TLSDirectory}
	if c.Config.FaultInjection {
		process.Args = append(process.Args, "--fault-injection")
	}
	if identity.Role == pki.RoleNode || c.Config.Profiling || c.Config.FaultInjection {
		var err error
		if process.DebugAddress, err = c.ReserveAddress(process.Name + "/debug"); err != nil {
			return nil, err
		}
		process.Args = append(process.Args, "--debug-listen", process.DebugAddress)
	}
	return process, authority.IssueDirectory(identity, process.TLSDirectory)
}

// defineNodes returns the count members of one replicated cluster, not yet started.
func (c *Cluster) defineNodes(subcommand string, authority *pki.Authority, count int) ([]*Process, error) {
	var nodes []*Process
	var peers []string
	for id := 1; id <= count; id++ {
		node, err := c.defineProcess(subcommand, authority, pki.Identity{
			Role: pki.RoleNode, Name: fmt.Sprintf("%s-%d", subcommand, id), NodeID: uint64(id),
		})
		if err != nil {
			return nil, err
		}
		node.ID, node.DataDirectory = id, c.joinPath("data", node.Name)
		if node.Address, err = c.reserveNodeAddress(node.Name); err != nil {
			return nil, err
		}
		nodes, peers = append(nodes, node), append(peers, fmt.Sprintf("%d=%s", id, node.Address))
	}
	for _, node := range nodes {
		node.Args = append(node.Args, "--id", strconv.Itoa(node.ID), "--data-dir", node.DataDirectory, "--listen",
			node.Address, "--peers", strings.Join(peers, ","))
	}
	return nodes, nil
}

func (c *Cluster) defineStores() error {
	if external := c.Config.ExternalStore; external != nil {
		c.Info = Info{
			S3Endpoint: external.Endpoint, Region: external.Region, Bucket: external.Bucket, Prefix: external.Prefix,
			AccessKey: external.AccessKey, SecretKey: external.SecretKey, QueueURL: external.QueueURL,
		}
		return nil
	}
	address, err := c.ReserveAddress("s3")
	if err != nil {
		return err
	}
	credentials, layer := c.state.Credentials, c.state.BaseLayer
	c.Info = Info{
		S3Endpoint: "http://" + address, Region: simulatedRegion, Bucket: simulatedBucket,
		AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey,
		QueueURL:     "http://" + address + "/000000000000/" + simulatedQueue,
		StoreProfile: c.Config.StoreProfile, BaseLayer: layer, LostEventLog: control.LostEventLog(c.joinPath("lost-events")),
	}
	authority, err := c.openAuthority("store-ca")
	if err != nil {
		return err
	}
	if c.Stores, err = c.defineNodes("store", authority, c.state.Stores); err != nil {
		return err
	}
	var binary string
	if c.Config.RunsOwnStore {
		binary, err = os.Executable()
	}
	if err != nil {
		return err
	}
	for _, store := range c.Stores {
		store.Binary = binary
		store.environment = []string{
			control.AccessKeyVariable + "=" + credentials.AccessKey, control.SecretKeyVariable + "=" + credentials.SecretKey,
		}
		// An older Config.Binary would refuse the flag.
		store.environment = append(store.environment, "DUPLEXFS_STORE_LOST_EVENT_LOG="+string(c.Info.LostEventLog))
		store.Args = append(store.Args, "--s3-listen", address, "--region", simulatedRegion, "--bucket", simulatedBucket,
			"--queue", simulatedQueue, "--profile", c.Config.StoreProfile)
		if layer.Count > 0 {
			store.Args = append(store.Args, "--seed-objects", fmt.Sprint(layer.Count), "--seed", fmt.Sprint(layer.Seed),
				"--size-divisor", fmt.Sprint(layer.SizeDivisor))
		}
		store.Args = append(store.Args, c.Config.StoreArgs...)
	}
	return nil
}

func (c *Cluster) defineGateways() (err error) {
	if c.Authority, err = c.openAuthority("ca"); err != nil {
		return err
	}
	if c.Gateways, err = c.defineNodes("gateway", c.Authority, c.state.Gateways); err != nil {
		return err
	}
	for _, gateway := range c.Gateways {
		credentials := control.Credentials{AccessKey: c.Info.AccessKey, SecretKey: c.Info.SecretKey}
		if c.Config.ExternalStore == nil {
			credentials = credentials.Derive(gateway.Name)
		}
		gateway.AccessKey, gateway.environment = credentials.AccessKey, formatAWSEnvironment(c.Info.Region, credentials)
		if c.Config.WriteCheck != replication.NoComparison && gateway.ID != 2 {
			gateway.environment = append(gateway.environment, replication.WriteCheckVariable+"="+string(c.Config.WriteCheck))
		}
		if gateway.HTTPAddress, err = c.ReserveAddress(gateway.Name + "/http"); err != nil {
			return err
		}
		gateway.Args = append(gateway.Args, "--http-listen", gateway.HTTPAddress, "--s3-endpoint", c.Info.S3Endpoint,
			"--region", c.Info.Region, "--bucket", c.Info.Bucket, "--prefix="+c.Info.Prefix, "--queue-url="+c.Info.QueueURL)
		gateway.Args = append(gateway.Args, "--default-uid", strconv.Itoa(os.Getuid()), "--default-gid",
			strconv.Itoa(os.Getgid()))
		err = c.defineNFS(gateway)
		if err != nil {
			return err
		}
		gateway.Args = slices.Concat(gateway.Args, c.Config.DefaultArgsByGateway[gateway.ID], c.Config.GatewayArgs)
	}
	c.Info.AdminTLSDirectory = c.joinPath("tls", "admin")
	return c.Authority.IssueDirectory(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}, c.Info.AdminTLSDirectory)
}

func (c *Cluster) defineNFS(gateway *Process) error {
	if c.Config.NFSExport == "" {
		return nil
	}
	address, err := c.ReserveAddress(gateway.Name + "/nfs")
	c.Info.NFSAddresses = append(c.Info.NFSAddresses, address)
	gateway.Args = append(gateway.Args, "--nfs-listen", address, "--nfs-export", c.Config.NFSExport)
	return err
}
