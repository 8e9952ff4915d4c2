package web

import (
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// queryTimeout is well below the REQUEST_TIMEOUT_MS of page.js.
	queryTimeout = 5 * time.Second
	maxRowCount  = 10
)

var (
	//go:embed page.html
	pageSource string
	//go:embed page.js
	scriptSource string
)

// getPageTemplate parses on first use, because every process of the binary links this package.
var getPageTemplate = sync.OnceValue(func() *template.Template {
	functions := template.FuncMap{"formatNumber": formatNumber, "quotePath": quotePath, "escapeName": escapeName}
	return template.Must(template.New("page").Funcs(functions).Parse(pageSource))
})

func formatNumber(value float64) string {
	switch {
	case math.IsNaN(value):
		return "unknown"
	case value < 1:
		return humanize.FtoaWithDigits(value, 2)
	case value < 100:
		return humanize.FtoaWithDigits(value, 1)
	}
	return humanize.Comma(int64(value))
}

// escapeName shows the direction controls in name as \u202e and so on, because they can make it look like another.
func escapeName(name string) string {
	var escaped strings.Builder
	for _, character := range name {
		if unicode.Is(unicode.Bidi_Control, character) {
			fmt.Fprintf(&escaped, `\u%04x`, character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// quotePath returns a shell word that names path in any working directory. It has only printable
// characters, because a terminal acts on others when they are pasted.
func quotePath(path string) string {
	word := []byte("'/")
	for _, character := range path {
		switch {
		case character == '\'':
			word = append(word, `'\''`...)
		case unicode.IsPrint(character):
			word = append(word, string(character)...)
		default:
			for _, octet := range []byte(string(character)) {
				word = fmt.Appendf(word, `'$'\%03o''`, octet)
			}
		}
	}
	return string(word) + "'"
}

func limitRows[Row any](rows []Row) []Row { return rows[:min(len(rows), maxRowCount)] }

type page struct {
	*admin.Status
	GatewayID     membership.NodeID
	PageURLs      map[membership.NodeID]string
	Time          time.Time
	Charts        []chart
	Load          *admin.Load
	Conflicts     []admin.Conflict
	ConflictCount int
	ConflictErr   error
}

func (s *Server) servePage(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), queryTimeout)
	defer cancel()
	content := page{GatewayID: s.node.ID(), Time: time.Now().UTC()}
	var queries sync.WaitGroup
	queries.Go(func() { content.Status = s.client.GetStatus(ctx) })
	queries.Go(func() { content.Load = s.client.GetLoad(ctx, maxRowCount) })
	queries.Go(func() { content.Conflicts, content.ConflictErr = s.client.ListConflicts(ctx, "") })
	s.history.fetchSamples(ctx)
	queries.Wait()
	var points []point
	points, content.PageURLs = s.history.getRecords()
	for _, definition := range chartDefinitions {
		content.Charts = append(content.Charts, buildChart(definition, points, clock.Now()))
	}
	content.ConflictCount = len(content.Conflicts)
	content.Moves, content.StuckKeys, content.Conflicts = limitRows(content.Moves), limitRows(content.StuckKeys),
		limitRows(content.Conflicts)

	header := writer.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy",
		"default-src 'none'; style-src 'unsafe-inline'; script-src 'self'; connect-src 'self'; frame-ancestors 'none'")
	header.Set("Cache-Control", "no-store")
	if err := getPageTemplate().Execute(writer, content); err != nil {
		slog.Debug("the status page was not delivered", "error", err)
	}
}

func serveScript(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "text/javascript; charset=utf-8")
	_, _ = io.WriteString(writer, scriptSource)
}
