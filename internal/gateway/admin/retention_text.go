package admin

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
)

func formatRetention(totals *namespace.RetentionTotals) string {
	formatAmount := func(amount namespace.RetentionAmount) string {
		return fmt.Sprintf("%d (%s)", amount.Count, humanize.IBytes(amount.Bytes))
	}
	return fmt.Sprintf("made %s today, %s yesterday, %s in all",
		formatAmount(totals.Today), formatAmount(totals.Yesterday), formatAmount(totals.Total))
}
