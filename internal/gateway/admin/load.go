package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// MaxLoadRowCount is the most directories and locks that a gateway reports.
	MaxLoadRowCount = 100
	pathTimeout     = time.Second
)

var loadMethod = rpc.NewMethod[wire.Empty, nodeLoad](713, "admin.load")

// Load ranks the sources of the mount calls of the last 5 to 10 seconds.
type Load struct {
	Hosts       []Rate `json:"hosts"`
	Directories []Rate `json:"directories"`
	// Locks has the contended files first, and is the start of a list of LockCount files.
	Locks     []LockedFile `json:"locks"`
	LockCount int          `json:"lock_count"`
	// Omissions names what did not answer.
	Omissions []string `json:"omissions"`
}

// Rate is the calls per second of a host or in a directory.
type Rate struct {
	Name string  `json:"name"`
	Rate float64 `json:"calls_per_second"`
}

// LockedFile summarizes the locks of one file.
type LockedFile struct {
	Path string `json:"path"`
	// Holders are host names.
	Holders     []string `json:"holders"`
	WaiterCount int      `json:"waiting"`
	Rate        float64  `json:"calls_per_second"`
	// Waiters has each waiting host once, in the order of the queue.
	Waiters []string `json:"waiting_hosts"`
}

// rankKeys returns the limit keys with the highest rates.
func rankKeys[Key comparable](rates map[Key]float64, limit int) []Key {
	keys := slices.SortedFunc(maps.Keys(rates), func(left, right Key) int {
		return cmp.Compare(rates[right], rates[left])
	})
	return keys[:min(len(keys), limit)]
}

func (s *Server) serveLoad(ctx context.Context, _ *rpc.Conn, _ *wire.Empty) (*nodeLoad, error) {
	ctx, cancel := context.WithTimeout(ctx, pathTimeout)
	defer cancel()
	rates := s.Load.GetRates(clock.Now())
	report := &nodeLoad{rates.Hosts, map[string]float64{}, map[string]float64{}}
	addRate := func(ratesByPath map[string]float64, location model.Location, rate float64) {
		query := &namespace.DirectoryQuery{Request: protocol.ReadDirectoryRequest{Directory: location.Directory}}
		// a removed one has no path
		if directory, err := namespace.GetDirectory.Call(ctx, s.Node, location.Directory.Home(), query); err == nil {
			ratesByPath[cmp.Or(EncodeEntryPath(directory.Prefix+location.Name), "/")] += rate
		}
	}
	for _, directory := range rankKeys(rates.Directories, MaxLoadRowCount) {
		addRate(report.Directories, model.Location{Directory: directory}, rates.Directories[directory])
	}
	for _, location := range rankKeys(rates.Locks, MaxLoadRowCount) {
		addRate(report.Locks, location, rates.Locks[location])
	}
	return report, nil
}

// GetLoad returns the first rowCount rows of each ranking. It needs no quorum.
func (c *Client) GetLoad(ctx context.Context, rowCount int) *Load {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	var replies []membership.Reply[nodeLoad]
	var calls sync.WaitGroup
	calls.Go(func() {
		replies = membership.CallNodes(ctx, c.Router, c.Router.Topology().ListNodes(), nodeTimeout, loadMethod, &wire.Empty{})
	})
	load := &Load{Omissions: []string{}}
	locks, err := c.ListLocks(ctx)
	if calls.Wait(); err != nil {
		load.Omissions = append(load.Omissions, "the locks of shards that do not answer")
	}
	hosts, directories, lockRates := map[string]float64{}, map[string]float64{}, map[string]float64{}
	for _, reply := range replies {
		if reply.Err != nil {
			load.Omissions = slices.Compact(append(load.Omissions, "the calls to gateways that do not answer"))
			continue
		}
		addRates(hosts, reply.Response.Hosts)
		addRates(directories, reply.Response.Directories)
		addRates(lockRates, reply.Response.Locks)
	}
	files := summarizeLocks(locks, lockRates)
	load.Hosts, load.Directories = listRates(hosts, rowCount), listRates(directories, rowCount)
	load.Locks, load.LockCount = files[:min(len(files), rowCount)], len(files)
	return load
}

func addRates(total, rates map[string]float64) {
	for name, rate := range rates {
		total[name] += rate
	}
}

func listRates(rates map[string]float64, rowCount int) []Rate {
	rows := []Rate{}
	for _, name := range rankKeys(rates, rowCount) {
		rows = append(rows, Rate{name, rates[name]})
	}
	return rows
}

func summarizeLocks(locks []Lock, rates map[string]float64) []LockedFile {
	holders, waiters := map[string][]string{}, map[string][]string{}
	for path := range rates {
		holders[path] = []string{}
	}
	for _, lock := range locks {
		hostsByPath := holders
		if lock.IsWaiting {
			hostsByPath = waiters
		}
		if !slices.Contains(hostsByPath[lock.Path], lock.Host) {
			hostsByPath[lock.Path] = append(hostsByPath[lock.Path], lock.Host)
		}
	}
	files, waiterCounts := []LockedFile{}, countWaiters(locks)
	for path, hosts := range holders {
		files = append(files, LockedFile{path, hosts, waiterCounts[path], rates[path], append([]string{}, waiters[path]...)})
	}
	slices.SortFunc(files, func(left, right LockedFile) int {
		return cmp.Or(cmp.Compare(right.WaiterCount, left.WaiterCount), cmp.Compare(right.Rate, left.Rate),
			cmp.Compare(left.Path, right.Path))
	})
	return files
}

// FormatHolders names the first holders.
func (f LockedFile) FormatHolders() string { return formatHosts(f.Holders) }

// FormatWaiters names the first hosts in the queue.
func (f LockedFile) FormatWaiters() string { return formatHosts(f.Waiters) }

func formatHosts(hosts []string) string {
	const maxNameCount = 3
	text := cmp.Or(strings.Join(hosts[:min(len(hosts), maxNameCount)], ", "), "-")
	if len(hosts) > maxNameCount {
		text += fmt.Sprintf(" and %d more", len(hosts)-maxNameCount)
	}
	return text
}

// Print writes l as text.
func (l *Load) Print(output io.Writer) {
	for index, rows := range [][]Rate{l.Hosts, l.Directories} {
		fmt.Fprintf(output, "CALLS/S\t%s\n", []string{"HOST", "DIRECTORY"}[index])
		for _, row := range rows {
			fmt.Fprintf(output, "%.1f\t%s\n", row.Rate, QuoteText(row.Name))
		}
		fmt.Fprintln(output)
	}
	fmt.Fprintln(output, "CALLS/S\tWAITING\tHELD BY\tLOCKED FILE")
	for _, file := range l.Locks {
		fmt.Fprintf(output, "%.1f\t%d\t%s\t%s\n", file.Rate, file.WaiterCount, QuoteText(file.FormatHolders()),
			QuoteText(file.Path))
	}
	if len(l.Omissions) > 0 {
		fmt.Fprintf(output, "\nThis omits %s.\n", strings.Join(l.Omissions, ", and "))
	}
}
