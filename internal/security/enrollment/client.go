package enrollment

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	// renewalInterval is how often a holder asks whether its files are current. Each phase of a
	// rotation takes one interval.
	renewalInterval = 15 * time.Second
	callTimeout     = 30 * time.Second
	retryInterval   = 200 * time.Millisecond
)

var expiryGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "duplexfs_certificate_expiry_timestamp_seconds",
	Help: "Time at which the certificate of this process expires.",
})

// Enrollment is what a machine receives for a token.
type Enrollment struct {
	Bundle pki.Bundle
	// Addresses lists the cluster's gateways.
	Addresses []string
	// Settings holds the configuration keys that all gateways share. Only a gateway receives it.
	Settings map[string]string
}

// Join generates a key and redeems token for its certificate at any of addresses, retrying until ctx
// ends. name is used unless the token fixes the name.
func Join(ctx context.Context, addresses []string, token *Token, name string) (*Enrollment, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no gateway address is given")
	}
	key, err := pki.GenerateKey()
	if err != nil {
		return nil, err
	}
	request := &joinRequest{Secret: string(token.secret[:]), Name: name}
	if request.PublicKey, err = x509.MarshalPKIXPublicKey(key.Public()); err != nil {
		return nil, err
	}
	for attempt := 0; ; attempt++ {
		var reply *certificateReply
		conn, err := rpc.DialConfig(ctx, addresses[attempt%len(addresses)], pki.NewEnrollmentConfig(token.authority),
			pki.RoleAnonymous, rpc.NewMux())
		if err == nil {
			reply, err = joinMethod.Call(ctx, conn, request)
			conn.Close()
		}
		if err == nil {
			keyPEM, err := pki.EncodeKey(key)
			bundle := pki.Bundle{AuthorityPEM: reply.AuthorityPEM, CertificatePEM: reply.CertificatePEM, KeyPEM: keyPEM}
			return &Enrollment{bundle, reply.Addresses, reply.Settings}, err
		}
		isTransient := status.Is(err, status.Unavailable) || status.Is(err, status.Overloaded)
		if !isTransient || clock.Sleep(ctx, retryInterval) != nil {
			return nil, err
		}
	}
}

// Renew updates the TLS directory of router if its certificate is in the last third of its life,
// the authority is being rotated, or isForced is set.
func Renew(ctx context.Context, router *membership.Router, isForced bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	credentials := router.Credentials()
	// The call after an update confirms it to the cluster.
	for ; ; isForced = false {
		request := &renewRequest{
			credentials.Certificate().Leaf.Raw, credentials.AuthorityPEM(), isForced, credentials.IsReadOnly(),
		}
		reply, err := membership.CallShard(ctx, router, statemachine.SystemShard, renewMethod, request)
		if err != nil || len(reply.AuthorityPEM) == 0 {
			return err
		}
		if err := credentials.Replace(reply.AuthorityPEM, reply.CertificatePEM); err != nil {
			return fmt.Errorf("save the renewed certificate: %w", err)
		}
	}
}

// RunRenewal calls Renew periodically until ctx ends. Every gateway and mount runs it.
func RunRenewal(ctx context.Context, router *membership.Router) {
	warnings := rate.Sometimes{Interval: 10 * time.Minute}
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, renewalInterval) {
		expiryGauge.Set(float64(router.Credentials().Certificate().Leaf.NotAfter.Unix()))
		// Unsupported means that the operator issues certificates outside the cluster.
		if err := Renew(ctx, router, false); err != nil && ctx.Err() == nil && !status.Is(err, status.Unsupported) {
			warnings.Do(func() { slog.Warn("cannot check or renew the certificate", "error", err) })
		}
	}
}

// FetchInventory runs ReadInventory.
func FetchInventory(ctx context.Context, caller statemachine.Caller) (*Inventory, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return ReadInventory.Call(ctx, caller, statemachine.SystemShard, &wire.Empty{})
}

// ListOutdated returns the names of the valid holders that have not confirmed the current phase.
func (i *Inventory) ListOutdated() []string {
	var names []string
	for _, holder := range i.Holders {
		if holder.IsValid(time.Now().Unix()) && holder.PhaseNumber < i.PhaseNumber {
			names = append(names, holder.Grant.Name)
		}
	}
	return names
}

// RotateAuthority replaces the certificate authority, or completes an interrupted rotation. Each phase
// waits for every valid holder, so none is locked out. report is called with each Inventory.
func RotateAuthority(ctx context.Context, client shard.Client, report func(*Inventory)) error {
	var firstPhaseNumber uint64
	for {
		if err := Renew(ctx, client.Router, false); err != nil {
			return err
		}
		inventory, err := FetchInventory(ctx, client)
		if err != nil {
			return err
		}
		if firstPhaseNumber == 0 {
			firstPhaseNumber = inventory.PhaseNumber
		}
		if inventory.Phase == PhaseStable && inventory.PhaseNumber > firstPhaseNumber {
			return nil
		}
		report(inventory)
		if inventory.Phase == PhaseStable || len(inventory.ListOutdated()) == 0 {
			_, err = membership.CallShard(ctx, client.Router, statemachine.SystemShard, rotateMethod,
				&RotateRequest{inventory.PhaseNumber})
		} else {
			err = clock.Sleep(ctx, retryInterval)
		}
		if err != nil {
			return err
		}
	}
}
