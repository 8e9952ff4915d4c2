// Package progress owns the appearance of the progress bars that long commands draw.
package progress

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// Bar is safe for concurrent use. It draws on standard error, and only if that is a terminal.
type Bar struct{ bar *progressbar.ProgressBar }

// NewBar returns a bar that is full at total, or a spinner with a count if total is not positive.
func NewBar(description string, total int64) Bar {
	if total <= 0 {
		total = -1
	}
	return Bar{progressbar.NewOptions64(total,
		progressbar.OptionSetDescription(description),
		progressbar.OptionSetWriter(os.Stderr),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
	)}
}

// Add advances the bar by count. Like the other methods, it ignores a failure to draw.
func (b Bar) Add(count int64) { _ = b.bar.Add64(count) }

// Set moves the bar to count.
func (b Bar) Set(count int64) { _ = b.bar.Set64(count) }

// Finish erases the bar.
func (b Bar) Finish() { _ = b.bar.Finish() }
