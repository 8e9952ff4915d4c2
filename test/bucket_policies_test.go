package test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func TestUnreadableObjectListsAndOnlyItsReadFails(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.applyToGateways(control.Rule{Action: control.Deny, Operations: []string{"HeadObject", "GetObject"}, KeyPrefix: f.bucket.Prefix + "d/sealed"})
	f.putObject("d/open", "readable")
	f.importObject("d/sealed", "secret")
	f.importObject("d/open", "readable")

	require.Equal(t, "open 8\nsealed 6", f.hosts[0].runScript(`cd d; stat -c '%n %s' *`))
	f.hosts[0].requireContent("d/open", "readable")
	_, err := f.hosts[0].ReadFile("d/sealed")
	require.ErrorIs(t, err, syscall.EACCES)
}

func TestBucketPolicyIsMetOrRefusedAtStart(t *testing.T) {
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: longLease})
	f.importObject("old", "from the service")
	gateway := f.cluster.Gateways[0]
	gateway.Kill()
	f.setStoreFaults(control.Faults{Policy: control.Policy{RequireKMS: true, RequireConditionalWrites: true, RequireHeaderAuthentication: true}})
	_ = gateway.Restart(t.Context()) // it can exit before or after it reports that it has started
	f.waitUntil(func() error {
		if log := gateway.ReadLogTail(20); gateway.IsRunning() || !strings.Contains(log, "--sse") {
			return fmt.Errorf("the gateway has not exited with the cause: %s", log)
		}
		return nil
	})

	gateway.Args = append(gateway.Args, "--sse=aws:kms", "--sse-kms-key-id=claims-key")
	require.NoError(t, gateway.Restart(t.Context()))
	large := generateContent(1, 9<<20)
	f.hosts[0].writeFile("large", large)
	f.hosts[0].runScript("printf small > small; mv old renamed")
	f.waitForTree(tree{"large": large, "small": "small", "renamed": "from the service"})
}

func TestObjectWithFullMetadataIsExported(t *testing.T) {
	f := useSharedCluster(t)
	client, name := f.bucket.SDK, f.bucket.Bucket
	metadata := map[string]string{"notes": strings.Repeat("n", 2040)}
	_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: name, Key: f.bucket.GetFullKey("a"), Body: strings.NewReader("1"), Metadata: metadata, CacheControl: aws.String("no-store"),
	})
	require.NoError(t, err)
	f.waitForTree(tree{"a": "1"})

	f.hosts[0].runScript("printf 2 >> a")
	f.waitForTree(tree{"a": "12"})
	f.hosts[0].runScript("mv a b")
	f.waitForTree(tree{"b": "12"})
	object, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: name, Key: f.bucket.GetFullKey("b")})
	require.NoError(t, err)
	require.Equal(t, metadata, object.Metadata)
	require.Regexp(t, `^no-store, `, *object.CacheControl)
	require.Equal(t, 1, strings.Count(*object.CacheControl, "duplexfs-export="))
}
