package scenario

import (
	"context"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/bench/claims"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func startSeededCluster(t *testing.T) *devcluster.Info {
	t.Parallel()
	config := devcluster.Config{Hosts: 2, Gateways: 1, Stores: 1, BaseLayer: simdata.Layer{Count: 1000, SizeDivisor: 64}}
	return &devclustertest.Start(t, config).Info
}

func runGenerators(t *testing.T, config claims.Config) *claims.Report {
	config.GeneratorCount, config.Seed = 2, uint64(time.Now().Unix())
	config.Duration, config.DocumentCount, config.SizeDivisor, config.IntakeShare = 2*time.Second, 1000, 64, 0.1
	t.Log("seed", config.Seed)
	parts := make([]*claims.Results, config.GeneratorCount)
	var generators errgroup.Group
	for index := range parts {
		ownConfig := config
		if ownConfig.GeneratorIndex = index; index > 0 {
			ownConfig.DuringLoad = nil
		}
		generators.Go(func() (err error) {
			parts[index], err = claims.Run(t.Context(), ownConfig)
			return err
		})
	}
	require.NoError(t, generators.Wait())
	total, err := claims.MergeResults(parts)
	require.NoError(t, err)
	return total.BuildReport()
}

func TestGeneratorsShareTheFinalComparison(t *testing.T) {
	report := runGenerators(t, claims.Config{Cluster: startSeededCluster(t), FileLoad: 0.005, ObjectLoad: 0.005})
	require.NoError(t, report.Err())
	require.Greater(t, int64(report.FinalChecks), report.Actions["put_new"].Count)
}

func TestSharedFinalComparisonFindsEveryWrongObject(t *testing.T) {
	info := startSeededCluster(t)
	objects, err := bench.OpenObjects(t.Context(), info)
	require.NoError(t, err)
	defer objects.Close()
	var wrongCount int64
	overwriteNewObjects := func(ctx context.Context) error {
		<-ctx.Done()
		keys, err := objects.ListKeys(t.Context(), "claims/")
		for _, key := range keys {
			if err == nil && strings.HasPrefix(path.Base(key), "n") {
				wrongCount++
				_, err = objects.PutObject(t.Context(), "claims/"+key, simdata.NewDocument(simdata.Header{}, 0))
			}
		}
		for _, key := range keys {
			if err == nil && strings.HasPrefix(path.Base(key), "n") {
				err = bench.WaitUntil(t.Context(), time.Now().Add(bench.ConvergenceLimit), func() error {
					content, _ := bench.ReadFile(info.Mounts[0].Path+"/claims/"+key, nil)
					return bench.CheckDocument(key, content, simdata.Header{})
				})
			}
		}
		return err
	}
	report := runGenerators(t, claims.Config{
		Cluster: info, FileLoad: 1e-12, ObjectLoad: 0.005, ConvergenceTimeout: 20 * time.Second,
		DuringLoad: overwriteNewObjects,
	})
	require.Positive(t, wrongCount)
	require.Equal(t, wrongCount, report.Violations)
}
