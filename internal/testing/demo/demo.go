// Package demo owns the guided tour that `make demo` runs. It checks everything that it shows.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const failoverFileCount = 200

type tour struct {
	ctx     context.Context
	output  io.Writer
	cluster *devcluster.Cluster
	objects bench.Objects
}

// Run describes each step on output. cluster needs an empty bucket and two hosts, and loses one
// gateway and one store node.
func Run(ctx context.Context, cluster *devcluster.Cluster, output io.Writer) error {
	objects, err := bench.OpenObjects(ctx, &cluster.Info)
	if err != nil {
		return err
	}
	defer objects.Close()
	t := &tour{ctx, output, cluster, objects}
	for index, step := range []struct {
		title string
		run   func() error
	}{
		{"A save reaches the bucket", t.showExport},
		{"A PUT reaches the mounts", t.showImport},
		{"A race leaves a conflict copy", t.showConflict},
		{"Killed nodes lose nothing", t.showFailover},
	} {
		fmt.Fprintf(output, "\n%d. %s\n", index+1, step.title)
		if err := step.run(); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	return nil
}

func (t *tour) printEvent(actor, format string, args ...any) {
	fmt.Fprintf(t.output, "   %-8s%s\n", actor, fmt.Sprintf(format, args...))
}

func (t *tour) getPath(hostIndex int, key string) string {
	return filepath.Join(t.cluster.Hosts[hostIndex].MountPath, key)
}

// waitForContent waits until host 1 and the bucket both have the expected content.
func (t *tour) waitForContent(key, expected string) error {
	return bench.WaitUntil(t.ctx, time.Now().Add(bench.ConvergenceLimit), func() error {
		file, fileErr := os.ReadFile(t.getPath(1, key))
		object, objectErr := t.objects.GetObject(t.ctx, key)
		if string(file) != expected || string(object) != expected {
			return errors.Join(fmt.Errorf("%s is %q on the mount and %q in the bucket, expected %q", key, file, object,
				expected), fileErr, objectErr)
		}
		return nil
	})
}

func (t *tour) showContent(key, expected string) error {
	start := time.Now()
	err := t.waitForContent(key, expected)
	if err == nil {
		t.printEvent("h1, S3", "read %q from %s after %d ms", expected, key, time.Since(start).Milliseconds())
	}
	return err
}

func (t *tour) putObject(key, content string) error {
	t.printEvent("S3", "PUT %q to %s", content, key)
	_, err := t.objects.PutObject(t.ctx, key, []byte(content))
	return err
}

func (t *tour) showExport() error {
	const key, content = "claims/report.txt", "hail damage"
	t.printEvent("h0", "save %q to %s", content, key)
	if err := errors.Join(os.Mkdir(t.getPath(0, "claims"), 0o755),
		bench.CreateFile(t.getPath(0, key), []byte(content))); err != nil {
		return err
	}
	return t.showContent(key, content)
}

func (t *tour) showImport() error {
	const key, content = "claims/estimate.txt", "4,200"
	if err := t.putObject(key, content); err != nil {
		return err
	}
	return t.showContent(key, content)
}

func (t *tour) showConflict() error {
	const key, fileContent, objectContent = "claims/report.txt", "edited by the adjuster", "replaced by the service"
	t.printEvent("h0", "open %s for writing", key)
	err := bench.WithFile(t.getPath(0, key), os.O_WRONLY|os.O_TRUNC, func(file bench.File) error {
		if err := t.putObject(key, objectContent); err != nil {
			return err
		}
		t.printEvent("h0", "save %q", fileContent)
		return file.Save([]byte(fileContent), 0)
	})
	if err == nil {
		err = t.showContent(key, objectContent)
	}
	if err != nil {
		return err
	}
	copies, _ := filepath.Glob(t.getPath(1, "claims/report"+bench.ConflictMarker+"*"))
	if len(copies) != 1 {
		return fmt.Errorf("found the conflict copies %q, expected one", copies)
	}
	return t.showContent("claims/"+filepath.Base(copies[0]), fileContent)
}

func (t *tour) showFailover() error {
	t.printEvent("h0", "save %d files, one after another", failoverFileCount)
	var keys []string
	var maxLatency time.Duration
	for index := range failoverFileCount {
		if index == failoverFileCount/2 {
			for _, node := range []*devcluster.Process{t.cluster.Gateways[0], t.cluster.Stores[0]} {
				t.printEvent("fault", "kill -9 %s after %d files", node.Name, index)
				node.Kill()
			}
		}
		key, start := fmt.Sprintf("claims/%03d/photo.txt", index), time.Now()
		if err := errors.Join(os.Mkdir(filepath.Dir(t.getPath(0, key)), 0o755),
			bench.CreateFile(t.getPath(0, key), []byte(key))); err != nil {
			return err
		}
		keys, maxLatency = append(keys, key), max(maxLatency, time.Since(start))
	}
	t.printEvent("h0", "no save failed; the slowest took %d ms", maxLatency.Milliseconds())
	for _, key := range keys {
		if err := t.waitForContent(key, key); err != nil {
			return err
		}
	}
	t.printEvent("h1, S3", "read all %d files with the expected content", len(keys))
	return nil
}
