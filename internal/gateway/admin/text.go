package admin

import (
	"cmp"
	"fmt"
	"io"
	"os/user"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// The functions of this file print tab-separated columns, which the caller aligns.

// QuoteText quotes text if it has a character that could act on a terminal or break a column.
func QuoteText[Text ~string](text Text) string {
	if strings.ContainsFunc(string(text), func(character rune) bool { return !unicode.IsPrint(character) }) {
		return strconv.Quote(string(text))
	}
	return cmp.Or(string(text), "-")
}

// formatUser adds the name that uid has on this machine.
func formatUser(uid string) string {
	if account, err := user.LookupId(uid); err == nil {
		uid += " (" + account.Username + ")"
	}
	return QuoteText(uid)
}

func FormatTime(moment time.Time) string {
	if moment.IsZero() {
		return "unknown"
	}
	return moment.UTC().Format("2006-01-02T15:04:05.000Z")
}

// FormatFigure formats a value that is collected from all shards, or returns "unknown".
func (s *Status) FormatFigure(format string, value any) string {
	if !s.IsBacklogKnown {
		return "unknown"
	}
	return fmt.Sprintf(format, value)
}

// Print writes s as text.
func (s *Status) Print(output io.Writer) {
	importLag := "lag " + s.FormatFigure("%.1f s", s.ImportLagSeconds)
	if !s.HasFeed && s.IsBacklogKnown {
		importLag = "no change feed"
	} else if s.hasUnmeasuredFeed {
		importLag = "lag unknown"
	}
	fmt.Fprintf(output, "Health:\t%s\n", strings.TrimSuffix(s.Condition+": "+strings.Join(s.Problems, "; "), ": "))
	fmt.Fprintf(output, "Serving:\t%s. %s\nIn sync:\t%s. %s\n", s.Serving.Value, s.Serving.Reason, s.InSync.Value,
		s.InSync.Reason)
	for _, action := range s.Actions {
		fmt.Fprintf(output, "To do:\t%s\n", action)
	}
	fmt.Fprintf(output, "Shards:\t%d of %d healthy, %d replicas each\n", s.ShardCount-s.UnhealthyCount, s.ShardCount,
		s.ReplicaCount)
	fmt.Fprintf(output, "Cluster version:\t%s\n", s.FormatClusterVersion())
	fmt.Fprintf(output, "Hosts:\t%s\n", s.FormatFigure("%d", s.HostCount))
	fmt.Fprintf(output, "Import:\t%s, backlog %s\n", importLag, s.FormatFigure("%d", s.ImportBacklog))
	fmt.Fprintf(output, "Export:\tlag %s, backlog %s\n", s.FormatFigure("%.1f s", s.ExportLagSeconds),
		s.FormatFigure("%d", s.ExportBacklog))
	fmt.Fprintf(output, "Moves:\tbacklog %s", s.FormatFigure("%d", s.MoveBacklog))
	for _, prefix := range s.MovingDirectories {
		fmt.Fprintf(output, ", to %s", QuoteText(prefix))
	}
	fmt.Fprintln(output)
	fmt.Fprintf(output, "Retained copies:\t%s\n", s.FormatFigure("%s", formatRetention(&s.RetainedCopies)))
	fmt.Fprintf(output, "State:\t%s\nNot evictable:\t%s\n", s.FormatState(), s.State.formatPinned())
	fmt.Fprintf(output, "Chunks:\t%s on all gateways\n", humanize.IBytes(s.ChunkBytes))
	fmt.Fprintln(output, "\nGATEWAY\tADDRESS\tSTATE\tHEALTH\tLEADERS\tVERSION")
	for _, node := range s.Nodes {
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%d\t%s\n",
			node.ID, node.Address, node.State, node.Health, node.LeaderCount, node.FormatVersion())
	}
	s.printHostVersions(output)
	if len(s.Moves) > 0 {
		fmt.Fprintln(output, "\nMOVING TO\tQUEUED UP TO")
	}
	for _, move := range s.Moves {
		fmt.Fprintf(output, "%s\t%s\n", QuoteText(move.Prefix), QuoteText(move.Cursor))
	}
	if len(s.StuckKeys) > 0 {
		fmt.Fprintln(output, "\nSTUCK KEY\tFOR\tCAUSE")
	}
	for _, stuck := range s.StuckKeys {
		fmt.Fprintf(output, "%s\t%.0f s\t%s\n", QuoteText(stuck.Key), stuck.Seconds, QuoteText(stuck.Cause))
	}
	if hiddenCount := int(s.StuckCount) - len(s.StuckKeys); hiddenCount > 0 {
		fmt.Fprintf(output, "and %d more\n", hiddenCount)
	}
}

// Print writes p as text.
func (p *PathStatus) Print(output io.Writer) {
	fmt.Fprintf(output, "Key:\t%s\nState:\t%s\n", QuoteText(p.Key), p.State)
	if !p.IsDirectory && p.State != StateAbsent {
		fmt.Fprintf(output, "Size:\t%d\nFile version:\t%s\nBucket version:\t%s\n", p.Size, QuoteText(p.FileVersion),
			QuoteText(p.BucketVersion))
	}
}

// Print writes d as text.
func (d *ConflictDetails) Print(output io.Writer) {
	fmt.Fprintf(output, "Cause:\t%s\nHost:\t%s\nTime:\t%s\n",
		QuoteText(d.Cause), QuoteText(d.Host), d.Time.Format(time.RFC3339))
	if d.Kind == KindRetained {
		fmt.Fprintf(output, "\nRetained copy\nKey:\t%s\nSize:\t%d\n", QuoteText(d.Path), d.Size)
		fmt.Fprintf(output, "On a mount:\t%s\n", QuoteText(d.HistoryPath))
	} else {
		fmt.Fprintln(output, "\nConflict copy")
		d.Copy.Print(output)
	}
	fmt.Fprintln(output, "\nCurrent file")
	d.Current.Print(output)
}

// Print writes r as text.
func (r *Resolution) Print(output io.Writer) {
	if r.Path == "" {
		fmt.Fprintln(output, "Deleted the conflict copy.")
	} else {
		fmt.Fprintf(output, "Renamed the conflict copy to %s.\n", QuoteText(r.Path))
	}
}

// Print writes b as text.
func (b *BrokenLocks) Print(output io.Writer) {
	for _, host := range b.FencedHosts {
		fmt.Fprintf(output, "Fenced host %s.\n", QuoteText(host))
	}
}

// Print writes r as text.
func (r *CheckReport) Print(output io.Writer) {
	for _, problem := range r.PageProblems {
		fmt.Fprintln(output, problem)
	}
	if len(r.PageProblems) > 0 {
		return
	}
	if r.PageCount > 0 {
		fmt.Fprintf(output, "Pages of evicted state: %d, all intact.\n", r.PageCount)
	}
	if len(r.Differences) > 0 {
		fmt.Fprintln(output, "KEY\tSTATE\tFILE VERSION\tBUCKET VERSION")
	}
	for _, difference := range r.Differences {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", QuoteText(difference.Key), difference.State,
			QuoteText(difference.FileVersion), QuoteText(difference.BucketVersion))
	}
	fmt.Fprintf(output, "Files: %d. Directories: %d (not fully imported: %d). Changes in flight: %d. Differences: %d.\n",
		r.FileCount, r.DirectoryCount, r.UnlistedCount, r.InFlightCount, r.DifferenceCount)
}

// PrintConflicts writes conflicts as a table.
func PrintConflicts(output io.Writer, conflicts []Conflict) {
	fmt.Fprintln(output, "TIME\tKIND\tCAUSE\tHOST\tSIZE\tFILE\tCOPY")
	for _, conflict := range conflicts {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%d\t%s\t%s\n", conflict.Time.Format(time.RFC3339), conflict.Kind,
			QuoteText(conflict.Cause), QuoteText(conflict.Host), conflict.Size,
			QuoteText(conflict.OriginalPath), QuoteText(conflict.Path))
	}
}

// PrintLocks writes locks as a table.
func PrintLocks(output io.Writer, locks []Lock) {
	fmt.Fprintln(output, "HOST\tPID\tMODE\tRANGE\tSTATE\tPATH")
	for _, lock := range locks {
		state := "held"
		if lock.IsWaiting {
			state = "waiting"
		}
		fmt.Fprintf(output, "%s\t%d\t%s\t%s\t%s\t%s\n", QuoteText(lock.Host), lock.PID, lock.Mode, lock.Range, state,
			QuoteText(lock.Path))
	}
}
