package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/progress"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

func init() {
	group := newCommandGroup("node", "List, drain and remove gateways; add one with duplexfs join")
	addSystemCommand(group, operationTimeout, requireAdminRole(listNodes), &cobra.Command{
		Use: "list", Short: "List the gateways with their health, replicas, leaders and version",
		Example: "  duplexfs node list",
	})
	addSystemCommand(group, noTimeout, waitForShards, &cobra.Command{
		Use:     "wait",
		Short:   "Wait until every replica and chunk copy is in place and no disk is full",
		Example: "  systemctl restart duplexfs-gateway && duplexfs node wait --timeout 10m",
	})
	addSystemCommand(group, noTimeout, newNodeAction(shard.Client.DrainNode), &cobra.Command{
		Use: "drain ID", Short: "Move all data off a gateway", Example: "  duplexfs node drain 4", Args: cobra.ExactArgs(1),
	})
	addSystemCommand(group, operationTimeout,
		newNodeAction(func(client shard.Client, ctx context.Context, id membership.NodeID, _ func(int)) error {
			return client.SetNodeState(ctx, id, membership.StateActive)
		}), &cobra.Command{
			Use: "undrain ID", Short: "Let a draining or drained gateway hold data again", Example: "  duplexfs node undrain 4",
			Args: cobra.ExactArgs(1),
		})
	remove := &cobra.Command{
		Use:   "remove ID",
		Short: "Remove a gateway for good, running or dead",
		Long: "Remove a gateway for good, once other gateways hold its data. If it is running, it exits.\n" +
			"To replace a gateway, join the new one first.",
		Example: "  duplexfs node remove 4",
		Args:    cobra.ExactArgs(1),
	}
	acceptsLoss := remove.Flags().Bool("accept-data-loss", false,
		"remove a gateway that is down even if it has the only copy of unexported saves")
	addSystemCommand(group, noTimeout,
		newNodeAction(func(client shard.Client, ctx context.Context, id membership.NodeID, report func(int)) error {
			return client.RemoveNode(ctx, id, *acceptsLoss, report)
		}), remove)
	addSystemCommand(group, operationTimeout,
		newNodeAction(func(client shard.Client, ctx context.Context, id membership.NodeID, _ func(int)) error {
			return client.VouchForNode(ctx, id)
		}), &cobra.Command{
			Use:   "vouch ID",
			Short: "Let a restarted gateway vote although a peer is gone for good",
			Long: "A restarted gateway votes only once its peers have proven that its disk is current. " +
				"If one of them is gone for good,\n" +
				"this command replaces the proof, until the gateway's next start.\n" +
				"Never vouch for a disk that was restored from a backup or a snapshot: acknowledged saves would be lost.",
			Example: "  duplexfs node vouch 2",
			Args:    cobra.ExactArgs(1),
		})
	addSystemCommand(group, operationTimeout, requireAdminRole(finalizeUpgrade), &cobra.Command{
		Use:   "finalize",
		Short: "Start the new formats once every gateway is upgraded",
		Long: "Upgraded gateways keep to the previous cluster version, so each can be rolled back, until this command.\n" +
			"It needs every gateway to be running the new release, and cannot be undone.",
		Example: "  duplexfs node finalize",
	})
	addSystemCommand(group, noTimeout, setReplicaCount, &cobra.Command{
		Use: "set-replicas COUNT", Short: "Change the number of replicas of every shard",
		Example: "  duplexfs node set-replicas 7", Args: cobra.ExactArgs(1),
	})
}

func listNodes(ctx context.Context, call systemCall) error {
	return printOverview(call, shard.FetchOverview(ctx, call.client.Router))
}

func finalizeUpgrade(ctx context.Context, call systemCall) error {
	err := call.client.FinalizeUpgrade(ctx)
	if err != nil {
		return err
	}
	return listNodes(ctx, call)
}

func printOverview(call systemCall, overview *shard.Overview) error {
	return call.printReport(overview, func(output io.Writer) {
		fmt.Fprintln(output, "ID\tADDRESS\tZONE\tSTATE\tHEALTH\tREPLICAS\tLEADERS\tVERSION")
		for _, node := range overview.Nodes {
			fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%d\t%d\t%s\n",
				node.ID, node.Address, node.Zone, node.State, node.Health, node.ReplicaCount, node.LeaderCount,
				node.FormatVersion())
		}
		fmt.Fprintf(output, "%d of %d shards are healthy. Replicas per shard: %d.\n",
			overview.ShardCount-overview.UnhealthyCount, overview.ShardCount, overview.ReplicaCount)
		fmt.Fprintf(output, "Cluster version: %s.\n", overview.FormatClusterVersion())
		for _, problem := range overview.Problems {
			fmt.Fprintln(output, "Problem:", problem)
		}
	})
}

// trackRemaining draws a progress bar from the counts of remaining shards that run reports.
func trackRemaining(call systemCall, run func(report func(remaining int)) error) error {
	total := call.client.ShardCount() + 1
	bar := progress.NewBar("shards", int64(total))
	defer bar.Finish()
	return run(func(remaining int) { bar.Set(int64(min(total-remaining, total-1))) })
}

// waitForRegistrations waits for the gateways that have joined and are starting. It only names one that takes
// longer than registrationTimeout, since the operator may start that one later.
func waitForRegistrations(ctx context.Context, call systemCall) error {
	const registrationTimeout = 15 * time.Second
	for start := time.Now(); ; {
		inventory, err := enrollment.FetchInventory(ctx, call.client)
		if err == nil {
			err = call.client.FetchLeaderTopology(ctx)
		}
		if err != nil {
			return err
		}
		index := slices.IndexFunc(inventory.Holders, func(holder enrollment.Holder) bool {
			return holder.Grant.NodeID != 0 && holder.IsValid(time.Now().Unix()) &&
				call.client.Topology().GetMember(holder.Grant.NodeID) == nil
		})
		if index < 0 {
			return nil
		}
		if time.Since(start) > registrationTimeout {
			fmt.Fprintf(os.Stderr, "%s has joined and is not counted: start it, or revoke its certificate.\n",
				inventory.Holders[index].Grant.Name)
			return nil
		}
		if err := clock.Sleep(ctx, 200*time.Millisecond); err != nil {
			return fmt.Errorf("%s has joined and has not started: %w", inventory.Holders[index].Grant.Name, err)
		}
	}
}

func waitForShards(ctx context.Context, call systemCall) error {
	var overview *shard.Overview
	if err := trackRemaining(call, func(report func(int)) (err error) {
		if overview, err = call.client.WaitUntilHealthy(ctx, report); err == nil {
			err = waitForRegistrations(ctx, call)
		}
		if err == nil && len(overview.Nodes) != len(call.client.Topology().ListNodes()) {
			overview, err = call.client.WaitUntilHealthy(ctx, report)
		}
		return err
	}); err != nil {
		return err
	}
	return printOverview(call, overview)
}

func newNodeAction(
	action func(shard.Client, context.Context, membership.NodeID, func(int)) error,
) func(context.Context, systemCall) error {
	return func(ctx context.Context, call systemCall) error {
		id, err := strconv.ParseUint(call.arguments[0], 10, 64)
		if err != nil {
			return fmt.Errorf("node id %q is not a number: see duplexfs node list", call.arguments[0])
		}
		if err := trackRemaining(call, func(report func(int)) error {
			return action(call.client, ctx, id, report)
		}); err != nil {
			return err
		}
		return listNodes(ctx, call)
	}
}

func setReplicaCount(ctx context.Context, call systemCall) error {
	count, err := strconv.Atoi(call.arguments[0])
	if err != nil {
		return fmt.Errorf("replica count %q is not a number", call.arguments[0])
	}
	if _, err := membership.SetReplicaCount.Call(ctx, call.client, statemachine.SystemShard,
		&membership.ReplicaCountRequest{ReplicaCount: count}); err != nil {
		return err
	}
	return waitForShards(ctx, call)
}
