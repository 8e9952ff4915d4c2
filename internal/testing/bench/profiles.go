package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const maxProfiledMountCount = 8

// RecordProfiles observes this process and those of info for the whole seconds of duration, at least 1. In directory it
// writes NAME.cpu.pprof for each. For the others it adds NAME.allocs.pprof, and their metrics before and after.
func RecordProfiles(ctx context.Context, info *devcluster.Info, directory string, duration time.Duration) error {
	err := os.MkdirAll(directory, 0o755)
	if err != nil {
		return err
	}
	addressByName := map[string]string{}
	for kind, nodes := range map[string][]devcluster.NodeInfo{"gateway": info.Gateways, "store": info.Stores} {
		for _, node := range nodes {
			addressByName[fmt.Sprint(kind, "-", node.ID)] = node.DebugAddress
		}
	}
	for _, mount := range info.Mounts[:min(len(info.Mounts), maxProfiledMountCount)] {
		addressByName["mount-"+mount.Host] = mount.DebugAddress
	}
	duration = max(duration.Truncate(time.Second), time.Second)
	query := fmt.Sprint("?seconds=", duration.Seconds())
	var recorders errgroup.Group
	for name, address := range addressByName {
		if address == "" {
			continue
		}
		download := func(route, suffix string) error {
			return downloadFile(ctx, "http://"+address+route, filepath.Join(directory, name+suffix))
		}
		recorders.Go(func() error { return download("/debug/pprof/allocs"+query, ".allocs.pprof") })
		recorders.Go(func() error {
			return errors.Join(download("/metrics", ".metrics-before.txt"),
				download("/debug/pprof/profile"+query, ".cpu.pprof"), download("/metrics", ".metrics-after.txt"))
		})
	}
	recorders.Go(func() error {
		return profileOwnProcess(ctx, filepath.Join(directory, "generator.cpu.pprof"), duration)
	})
	return recorders.Wait()
}

func profileOwnProcess(ctx context.Context, path string, duration time.Duration) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	err = pprof.StartCPUProfile(file)
	if err == nil {
		err = clock.Sleep(ctx, duration)
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}

func downloadFile(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return os.WriteFile(path, content, 0o644)
}
