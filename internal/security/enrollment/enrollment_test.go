package enrollment

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/shard/shardtest"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

type fixture struct {
	*shardtest.Cluster
	t     *testing.T
	admin shard.Client
}

func newFixture(t *testing.T, nodeCount int) *fixture {
	t.Parallel()
	f := &fixture{t: t, Cluster: shardtest.Start(t, shardtest.Options{NodeCount: nodeCount,
		Setup: func(node *shard.Node) func(context.Context) {
			Serve(node, map[string]string{"bucket": "documents"})
			return nil
		}})}
	for _, node := range f.Nodes() {
		require.NoError(t, f.Authority.Save(node.Config().TLSDirectory))
	}
	bundle, err := f.Authority.IssueBundle(pki.Identity{Role: pki.RoleAdmin, Name: "admin"}, time.Hour)
	require.NoError(t, err)
	f.admin = shard.Client{Router: f.newRouter(bundle), Registry: f.Node(1).Config().Registry}
	return f
}

func (f *fixture) newRouter(bundle pki.Bundle) *membership.Router {
	directory := f.t.TempDir()
	require.NoError(f.t, bundle.Save(directory))
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(f.t, err)
	router := membership.NewRouter(f.Addresses(), credentials, nil)
	f.t.Cleanup(router.Close)
	return router
}

func (f *fixture) createToken(grant Grant, useCount int) *Token {
	grant.ValiditySeconds = 3600
	reply, err := membership.CallShard(f.t.Context(), f.admin.Router, statemachine.SystemShard, CreateToken,
		&TokenRequest{grant, useCount, 3600})
	require.NoError(f.t, err)
	token, err := ParseToken("\ufeff" + reply.Token + "\r\n")
	require.NoError(f.t, err)
	return token
}

func (f *fixture) joinCluster(token *Token, name string) (*Enrollment, error) {
	return Join(f.t.Context(), f.Addresses(), token, name)
}

func (f *fixture) enrollHost(name string) *membership.Router {
	enrolled, err := f.joinCluster(f.createToken(Grant{Role: pki.RoleHost, Prefix: "/claims", ReadOnly: true}, 1), name)
	require.NoError(f.t, err)
	require.Empty(f.t, enrolled.Settings)
	return f.newRouter(enrolled.Bundle)
}

func (f *fixture) waitUntilRefused(credentials *pki.Credentials) {
	for _, address := range f.Addresses() {
		require.Eventually(f.t, func() bool {
			conn, err := rpc.Dial(f.t.Context(), address, credentials, rpc.NewMux())
			if err == nil {
				conn.Close()
			}
			return status.Is(err, status.PermissionDenied)
		}, time.Minute, 20*time.Millisecond)
	}
}

func TestTokenDecidesIdentityAndUseCount(t *testing.T) {
	f := newFixture(t, 1)
	token := f.createToken(Grant{Role: pki.RoleNode}, 2)
	for _, expectedID := range []uint64{2, 3} {
		enrolled, err := f.joinCluster(token, "ignored")
		require.NoError(t, err)
		require.Equal(t, "documents", enrolled.Settings["bucket"])
		require.Equal(t, expectedID, f.newRouter(enrolled.Bundle).Credentials().Identity().NodeID)
	}
	_, err := f.joinCluster(token, "")
	require.ErrorContains(t, err, "already been used")

	f.enrollHost("taken")
	token = f.createToken(Grant{Role: pki.RoleHost}, 1)
	_, err = f.joinCluster(token, "taken")
	require.Equal(t, status.AlreadyExists, status.GetCode(err))
	_, err = f.joinCluster(token, "a/b")
	require.Equal(t, status.InvalidArgument, status.GetCode(err))

	wrongSecret, wrongCluster := *token, *token
	wrongSecret.secret[0]++
	wrongCluster.authority[0]++
	_, err = f.joinCluster(&wrongSecret, "host")
	require.Equal(t, errInvalidToken, err)
	_, err = f.joinCluster(&wrongCluster, "host")
	require.ErrorContains(t, err, "another cluster")

	_, err = RevokeTokens.Call(t.Context(), f.admin, statemachine.SystemShard, &wire.Empty{})
	require.NoError(t, err)
	_, err = f.joinCluster(token, "host")
	require.Equal(t, errInvalidToken, err)
}

func TestExpiredTokenIsRefused(t *testing.T) {
	registry := statemachine.NewRegistry()
	Register(registry)
	simulator := statemachine.NewSimulator(registry, 1)
	_, err := addToken.Call(t.Context(), simulator, statemachine.SystemShard, &tokenRecord{
		ID: "id", RemainingUses: 1, ExpiresAt: 60,
	})
	require.NoError(t, err)
	simulator.Time = int64(time.Minute)
	_, err = redeemToken.Call(t.Context(), simulator, statemachine.SystemShard, &joinRequest{Secret: "id", Name: "host"})
	require.Equal(t, errInvalidToken, err)
}

func TestPeerWithoutCertificateCanOnlyJoin(t *testing.T) {
	f := newFixture(t, 1)
	config := pki.NewEnrollmentConfig(pki.GetFingerprint(f.Authority.Certificate))
	conn, err := rpc.DialConfig(t.Context(), f.Addresses()[0], config, pki.RoleAnonymous, rpc.NewMux())
	require.NoError(t, err)
	defer conn.Close()
	_, err = membership.FetchTopology.Call(t.Context(), conn, &membership.TopologyRequest{})
	require.Equal(t, status.PermissionDenied, status.GetCode(err))

	_, err = rpc.DialConfig(t.Context(), f.Addresses()[0], &tls.Config{InsecureSkipVerify: true},
		pki.RoleHost, rpc.NewMux())
	require.ErrorContains(t, err, "certificate required")

	_, err = membership.CallShard(t.Context(), f.enrollHost("host"), statemachine.SystemShard, CreateToken,
		&TokenRequest{})
	require.Equal(t, status.PermissionDenied, status.GetCode(err))
}

func TestRevocationCoversRenewedCertificates(t *testing.T) {
	f := newFixture(t, 3)
	host, other := f.enrollHost("host"), f.enrollHost("other")
	first := host.Credentials().Identity()
	require.NoError(t, Renew(t.Context(), host, false))
	require.Equal(t, first, host.Credentials().Identity())
	require.NoError(t, Renew(t.Context(), host, true))
	renewed := host.Credentials().Identity()
	require.NotEqual(t, first.Serial, renewed.Serial)
	require.Equal(t, pki.Identity{
		Role: pki.RoleHost, Name: "host", Prefix: "claims/", ReadOnly: true, Serial: renewed.Serial, Issuer: first.Issuer,
		IssueTime: renewed.IssueTime,
	}, renewed)

	conn, err := rpc.Dial(t.Context(), f.Addresses()[2], host.Credentials(), rpc.NewMux())
	require.NoError(t, err)
	_, err = Revoke.Call(t.Context(), f.admin, statemachine.SystemShard, &RevokeRequest{Serial: first.Serial})
	require.NoError(t, err)
	<-conn.Done()
	f.waitUntilRefused(host.Credentials())
	require.NoError(t, Renew(t.Context(), other, true))
}

func TestRotationLocksOutOnlyTheOldAuthority(t *testing.T) {
	f := newFixture(t, 3)
	routers := []*membership.Router{f.enrollHost("host")}
	for _, node := range f.Nodes() {
		routers = append(routers, node.Router())
	}
	renewAll := func(*Inventory) {
		for _, router := range routers {
			require.NoError(t, Renew(t.Context(), router, false))
		}
	}
	require.NoError(t, RotateAuthority(t.Context(), f.admin, renewAll))
	renewAll(nil)
	f.WaitUntilHealthy()
	for _, router := range append(routers, f.enrollHost("later")) {
		require.NotEqual(t, f.Authority.Certificate.Subject.CommonName, router.Credentials().Identity().Issuer)
	}

	forged, err := f.Authority.IssueBundle(pki.Identity{Role: pki.RoleAdmin, Name: "forged"}, time.Hour)
	require.NoError(t, err)
	forged.AuthorityPEM = routers[0].Credentials().AuthorityPEM()
	f.waitUntilRefused(f.newRouter(forged).Credentials())
}

func TestCertificateIsRenewedNearExpiryAndRefusedAfterIt(t *testing.T) {
	f := newFixture(t, 1)
	host := f.enrollHost("host")
	credentials := host.Credentials()
	setRemainingValidity := func(remaining time.Duration) {
		certificate, err := f.Authority.SignKey(credentials.Identity(), credentials.Certificate().Leaf.PublicKey, remaining)
		require.NoError(t, err)
		require.NoError(t, credentials.Replace(credentials.AuthorityPEM(), pki.EncodeCertificate(certificate)))
	}
	setRemainingValidity(15 * time.Minute)
	require.NoError(t, Renew(t.Context(), host, false))
	require.Equal(t, time.Hour, pki.GetValidity(credentials.Certificate().Leaf))
	setRemainingValidity(-time.Minute)
	f.waitUntilRefused(credentials)
}
