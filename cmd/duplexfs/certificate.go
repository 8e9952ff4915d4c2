package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/progress"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

func init() {
	group := newCommandGroup("certificate", "List, revoke, renew and issue certificates")
	addSystemCommand(group, operationTimeout, listCertificates, &cobra.Command{
		Use: "list", Short: "List the gateways, hosts and administrators that hold a certificate",
		Example: "  duplexfs certificate list",
	})

	var isSerial bool
	addSystemCommand(group, operationTimeout, func(ctx context.Context, call systemCall) error {
		return revokeCertificate(ctx, call, isSerial)
	}, &cobra.Command{
		Use:     "revoke NAME",
		Short:   "Revoke every certificate of a host or administrator, and close its connections",
		Example: "  duplexfs certificate revoke app17\n  duplexfs certificate revoke --serial 3F:A2:19:0C",
		Args:    cobra.ExactArgs(1),
	}).Flags().BoolVar(&isSerial, "serial", false, "the argument is a serial number in hexadecimal")

	addSystemCommand(group, operationTimeout, func(ctx context.Context, call systemCall) error {
		if err := enrollment.Renew(ctx, call.client.Router, true); err != nil {
			return err
		}
		return printCredentials(call.toolOptions, call.tlsDirectory)
	}, &cobra.Command{
		Use: "renew", Short: "Renew the certificate in --tls-dir now; running gateways and mounts do so by themselves",
		Example: "  duplexfs certificate renew",
	})

	addExportCommand(group)
	addSystemCommand(group, noTimeout, rotateAuthority, &cobra.Command{
		Use:   "rotate-ca",
		Short: "Replace the certificate authority and every certificate, without downtime",
		Long: "Replace the certificate authority and every certificate, without downtime.\n" +
			"It waits for every valid holder. Revoke one that is gone for good. Run it again to resume after an interruption.",
		Example: "  duplexfs certificate rotate-ca",
	})
	group.AddCommand(newIssueCommand())
}

func listCertificates(ctx context.Context, call systemCall) error {
	inventory, err := enrollment.FetchInventory(ctx, call.client)
	if err != nil {
		return err
	}
	if call.client.Topology().Site != 0 {
		fmt.Fprintln(os.Stderr, earlierSiteNotice)
	}
	return printHolders(call, inventory.Holders)
}

const earlierSiteNotice = "A holder from an earlier site is listed only once it has mounted or run duplexfs " +
	"certificate renew here. Until then you can revoke it by name, and rotate-ca locks it out."

// revokeEarlierName revokes the certificates of name that an earlier site has issued. It returns the serial that stands
// for them, or "" at the first site.
func revokeEarlierName(ctx context.Context, call systemCall, name string) (string, error) {
	topology := call.client.Topology()
	if topology.Site == 0 || name == "" {
		return "", nil
	}
	if topology.GetClusterVersion() < 5 {
		fmt.Fprintln(os.Stderr, "Until duplexfs node finalize has run, certificates that only an earlier site knows "+
			"stay valid. Revoke those by --serial.")
		return "", nil
	}
	request := &enrollment.RevokeRequest{Serial: membership.FormatNameRevocation(name, time.Now().Unix())}
	_, err := enrollment.Revoke.Call(ctx, call.client, statemachine.SystemShard, request)
	return request.Serial, err
}

func revokeCertificate(ctx context.Context, call systemCall, isSerial bool) error {
	request := &enrollment.RevokeRequest{Name: call.arguments[0]}
	if isSerial {
		serial, ok := new(big.Int).SetString(strings.ReplaceAll(call.arguments[0], ":", ""), 16)
		if !ok {
			return fmt.Errorf("serial %q is not hexadecimal", call.arguments[0])
		}
		request = &enrollment.RevokeRequest{Serial: serial.Text(16)}
	}
	revoked, err := enrollment.Revoke.Call(ctx, call.client, statemachine.SystemShard, request)
	if !isSerial && (err == nil || status.Is(err, status.NotFound)) {
		var nameErr error
		request.Serial, nameErr = revokeEarlierName(ctx, call, request.Name)
		if request.Serial != "" {
			revoked, err = cmp.Or(revoked, &enrollment.Inventory{}), nameErr
		}
	}
	if err != nil {
		return err
	}
	serials := strings.Fields(request.Serial)
	for _, holder := range revoked.Holders {
		for _, certificate := range holder.Certificates {
			serials = append(serials, certificate.Serial)
		}
	}
	if err := recovery.StoreRevocations(ctx, admin.NewClient(call.client.Router), serials); err != nil {
		return fmt.Errorf("the certificate is revoked, but duplexfs recover could undo that; "+
			"repeat the command to record it in the bucket: %w", err)
	}
	if len(revoked.Holders) == 0 && !isSerial {
		fmt.Fprintf(os.Stderr, "Each certificate of an earlier site with the name %q is revoked, but this site has never "+
			"seen one. Check the spelling.\n", request.Name)
	} else if len(revoked.Holders) == 0 {
		fmt.Fprintf(os.Stderr, "Serial %s is revoked, but the cluster has never seen that certificate.\n", request.Serial)
	}
	return printHolders(call, revoked.Holders)
}

type holderRow struct {
	Name       string    `json:"name"`
	Role       string    `json:"role"`
	Prefix     string    `json:"prefix"`
	ReadOnly   bool      `json:"read_only"`
	RootSquash bool      `json:"root_squash"`
	Expires    time.Time `json:"expires"`
	Revoked    bool      `json:"revoked"`
	Serials    []string  `json:"serials"`
}

func printHolders(call systemCall, holders []enrollment.Holder) error {
	rows := []holderRow{}
	for _, holder := range holders {
		grant := holder.Grant
		row := holderRow{
			grant.Name, grant.Role.String(), grant.Prefix, grant.ReadOnly, grant.RootSquash,
			time.Unix(holder.GetExpiry(), 0).UTC(), holder.IsRevoked, nil,
		}
		for _, certificate := range holder.Certificates {
			row.Serials = append(row.Serials, certificate.Serial)
		}
		rows = append(rows, row)
	}
	return call.printReport(rows, func(output io.Writer) {
		fmt.Fprintln(output, "NAME\tROLE\tPREFIX\tREAD-ONLY\tROOT-SQUASH\tEXPIRES\tREVOKED")
		for _, row := range rows {
			fmt.Fprintf(output, "%s\t%s\t%q\t%t\t%t\t%s\t%t\n", row.Name, row.Role, row.Prefix, row.ReadOnly, row.RootSquash,
				row.Expires.Format(time.RFC3339), row.Revoked)
		}
	})
}

func printCredentials(options *toolOptions, tlsDirectory string) error {
	credentials, err := pki.LoadCredentials(tlsDirectory)
	if err != nil {
		return err
	}
	identity, expiry := credentials.Identity(), credentials.Certificate().Leaf.NotAfter
	return options.printReport(map[string]any{
		"name": identity.Name, "serial": identity.Serial, "expires": expiry,
	}, func(output io.Writer) {
		fmt.Fprintf(output, "%s has certificate %s of %s, valid until %s.\n", tlsDirectory, identity.Serial, identity.Name,
			expiry.Format(time.RFC3339))
	})
}

func rotateAuthority(ctx context.Context, call systemCall) error {
	if call.client.Topology().Site != 0 {
		fmt.Fprintln(os.Stderr, earlierSiteNotice)
	}
	bar := progress.NewBar("rotating", 100)
	notices := rate.Sometimes{Interval: 20 * time.Second}
	err := enrollment.RotateAuthority(ctx, call.client, func(inventory *enrollment.Inventory) {
		if outdated := inventory.ListOutdated(); len(outdated) > 0 && inventory.Phase != enrollment.PhaseStable {
			bar.Set(int64(50*int(inventory.Phase) - 50*len(outdated)/len(inventory.Holders)))
			notices.Do(func() {
				fmt.Fprintf(os.Stderr, "Phase %d of 2 waits for %d holders, among them %s\n", inventory.Phase, len(outdated),
					strings.Join(outdated[:min(len(outdated), 10)], ", "))
			})
		}
	})
	bar.Finish()
	if err != nil {
		return err
	}
	return listCertificates(ctx, call)
}

func newIssueCommand() *cobra.Command {
	var grantFlags grantOptions
	var output toolOptions
	var createsAuthority bool
	command := &cobra.Command{
		Use:   "issue CA_DIRECTORY TLS_DIRECTORY",
		Short: "Issue a certificate without a running cluster, for nodes started with --peers",
		Example: "  duplexfs certificate issue ca node1 --new-ca --role node --id 1\n" +
			"  duplexfs certificate issue ca app17 --role host --name app17",
		Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			grant, err := grantFlags.buildGrant()
			if err != nil {
				return err
			}
			if grant.Name == "" && grant.NodeID != 0 {
				grant.Name = enrollment.GetNodeName(grant.NodeID)
			}
			if grant.Name == "" || (grant.Role == pki.RoleNode) != (grant.NodeID != 0) {
				return errors.New("role node needs --id; the other roles need --name and take no --id")
			}
			openAuthority := pki.LoadAuthority
			if createsAuthority {
				openAuthority = pki.CreateAuthority
			}
			authority, err := openAuthority(arguments[0])
			if err != nil {
				return err
			}
			bundle, err := authority.IssueBundle(grant.Identity(), grant.Validity())
			if err == nil {
				err = bundle.Save(arguments[1])
			}
			if err != nil {
				return err
			}
			return printCredentials(&output, arguments[1])
		},
	}
	grantFlags.addFlags(command.Flags())
	command.Flags().Uint64Var(&grantFlags.grant.NodeID, "id", 0, "id of the node")
	command.Flags().BoolVar(&createsAuthority, "new-ca", false, "create a certificate authority in CA_DIRECTORY")
	command.Flags().BoolVar(&output.printsJSON, "json", false, "print JSON")
	return command
}
