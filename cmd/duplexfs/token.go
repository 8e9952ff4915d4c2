package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

func init() {
	group := newCommandGroup("token", "Create and revoke the tokens with which machines join")
	var grantFlags grantOptions
	var useCount int
	var lifetime time.Duration
	flags := addSystemCommand(group, operationTimeout, func(ctx context.Context, call systemCall) error {
		grant, err := grantFlags.buildGrant()
		if err != nil {
			return err
		}
		request := &enrollment.TokenRequest{Grant: grant, UseCount: useCount, LifetimeSeconds: int64(lifetime / time.Second)}
		reply, err := membership.CallShard(ctx, call.client.Router, statemachine.SystemShard, enrollment.CreateToken, request)
		if err != nil {
			return err
		}
		return call.printReport(map[string]string{"token": reply.Token}, func(output io.Writer) {
			fmt.Fprintln(output, reply.Token)
		})
	}, &cobra.Command{
		Use:   "create",
		Short: "Print a new join token",
		Example: "  duplexfs token create --role node --uses 2 > gateway.token\n" +
			"  duplexfs token create --role host --prefix claims/west --read-only > host.token",
	}).Flags()
	grantFlags.addFlags(flags)
	flags.IntVar(&useCount, "uses", 1, "number of machines that can join with the token")
	flags.DurationVar(&lifetime, "ttl", time.Hour, "time after which the token expires")

	addSystemCommand(group, operationTimeout, func(ctx context.Context, call systemCall) error {
		if _, err := enrollment.RevokeTokens.Call(ctx, call.client, statemachine.SystemShard, &wire.Empty{}); err != nil {
			return err
		}
		return call.printReport(struct{}{}, func(output io.Writer) { fmt.Fprintln(output, "All join tokens are revoked.") })
	}, &cobra.Command{
		Use: "revoke", Short: "Invalidate every join token; issued certificates stay valid",
		Example: "  duplexfs token revoke",
	})
}

// grantOptions holds the flags that describe a certificate.
type grantOptions struct {
	grant    enrollment.Grant
	role     string
	validity time.Duration
}

func (o *grantOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.role, "role", "host", "node (a gateway), host (mounts), admin (tools) or viewer (read-only tools)")
	flags.StringVar(&o.grant.Name, "name", "", "name of the host or administrator")
	flags.StringVar(&o.grant.Prefix, "prefix", "", "limit the host to this `directory`")
	flags.BoolVar(&o.grant.ReadOnly, "read-only", false, "refuse the host's writes")
	flags.BoolVar(&o.grant.RootSquash, "root-squash", false, "treat the host's root user as nobody")
	flags.DurationVar(&o.validity, "validity", pki.DefaultValidity, "lifetime of each certificate")
}

func (o *grantOptions) buildGrant() (grant enrollment.Grant, err error) {
	grant = o.grant
	grant.ValiditySeconds = int64(o.validity / time.Second)
	if grant.Role, err = pki.ParseRole(o.role); err == nil {
		err = grant.Normalize()
	}
	return grant, err
}
