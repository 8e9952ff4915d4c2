package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"duplexfs.dev/duplexfs/internal/gateway/ownership"
)

// Transfer says what Start does if another cluster owns the prefix.
type Transfer uint8

// The choices. With NoTransfer, Start fails.
const (
	NoTransfer Transfer = iota
	TransferAfterWait
	// TransferAtOnce needs a former owner whose gateways have stopped and have no write in flight.
	TransferAtOnce
)

// awaitNode returns once node is ready. nodes are those that must not exit meanwhile.
func (c *Cluster) awaitNode(ctx context.Context, node *Process, nodes []*Process) error {
	var refusal error
	err := waitUntilReady(ctx, node.Name, nodes, func(ctx context.Context) error {
		err := node.CheckReady(ctx)
		if err != nil && strings.Contains(err.Error(), ownership.RefusalText) {
			refusal, err = err, nil
		}
		return err
	})
	if err != nil || refusal == nil {
		return err
	}
	if c.Config.Transfer == NoTransfer {
		_, cause, _ := strings.Cut(refusal.Error(), ownership.RefusalText)
		cause, _, _ = strings.Cut(cause, ";")
		return errors.New(ownership.RefusalText + cause + "; to replace that cluster, pass --transfer-ownership")
	}
	arguments := []string{"ownership", "transfer", "--gateways", node.Address, "--tls-dir", c.Info.AdminTLSDirectory}
	if c.Config.Transfer == TransferAtOnce {
		arguments = append(arguments, "--no-wait")
	}
	output, err := exec.CommandContext(ctx, c.Config.Binary, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("duplexfs ownership transfer: %w: %s", err, output)
	}
	return waitUntilReady(ctx, node.Name, nodes, node.CheckReady)
}
