package stores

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
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestUnreadableObjectListsAndOnlyItsReadFails(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1})
	f.ApplyToGateways(control.Rule{
		Action: control.Deny, Operations: []string{"HeadObject", "GetObject"}, KeyPrefix: f.Bucket.Prefix + "d/sealed",
	})
	f.PutObject("d/open", "readable")
	f.ImportObject("d/sealed", "secret")
	f.ImportObject("d/open", "readable")

	require.Equal(t, "open 8\nsealed 6", f.Hosts[0].RunScript(`cd d; stat -c '%n %s' *`))
	f.Hosts[0].RequireContent("d/open", "readable")
	_, err := f.Hosts[0].ReadFile("d/sealed")
	require.ErrorIs(t, err, syscall.EACCES)
}

func TestBucketPolicyIsMetOrRefusedAtStart(t *testing.T) {
	f := e2e.StartPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: e2e.LongLease})
	f.ImportObject("old", "from the service")
	gateway := f.Cluster.Gateways[0]
	gateway.Kill()
	f.SetStoreFaults(control.Faults{
		Policy: control.Policy{RequireKMS: true, RequireConditionalWrites: true, RequireHeaderAuthentication: true},
	})
	_ = gateway.Restart(t.Context()) // it can exit before or after it reports that it has started
	f.WaitUntil(func() error {
		if log := gateway.ReadLogTail(20); gateway.IsRunning() || !strings.Contains(log, "--sse") {
			return fmt.Errorf("the gateway has not exited with the cause: %s", log)
		}
		return nil
	})

	gateway.Args = append(gateway.Args, "--sse=aws:kms", "--sse-kms-key-id=claims-key")
	require.NoError(t, gateway.Restart(t.Context()))
	large := e2e.GenerateContent(1, 9<<20)
	f.Hosts[0].MustWriteFile("large", large)
	f.Hosts[0].RunScript("printf small > small; mv old renamed")
	f.WaitForTree(e2e.Tree{"large": large, "small": "small", "renamed": "from the service"})
}

func TestObjectWithFullMetadataIsExported(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	client, name := f.Bucket.SDK, f.Bucket.Bucket
	metadata := map[string]string{"notes": strings.Repeat("n", 2040)}
	_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: name, Key: f.Bucket.GetFullKey("a"), Body: strings.NewReader("1"), Metadata: metadata,
		CacheControl: aws.String("no-store"),
	})
	require.NoError(t, err)
	f.WaitForTree(e2e.Tree{"a": "1"})

	f.Hosts[0].RunScript("printf 2 >> a")
	f.WaitForTree(e2e.Tree{"a": "12"})
	f.Hosts[0].RunScript("mv a b")
	f.WaitForTree(e2e.Tree{"b": "12"})
	object, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: name, Key: f.Bucket.GetFullKey("b")})
	require.NoError(t, err)
	require.Equal(t, metadata, object.Metadata)
	require.Regexp(t, `^no-store, `, *object.CacheControl)
	require.Equal(t, 1, strings.Count(*object.CacheControl, "duplexfs-export="))
}
