package web

import (
	"context"
	_ "embed"
	"html/template"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

const (
	listTimeout = 5 * time.Second
	maxRowCount = 20
)

//go:embed page.html
var pageSource string

// getPageTemplate parses on first use, because every process of the binary links this package.
var getPageTemplate = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("page").Funcs(template.FuncMap{"formatNumber": formatNumber}).Parse(pageSource))
})

func formatNumber(value float64) string {
	if value < 100 {
		return humanize.CommafWithDigits(value, 1)
	}
	return humanize.Comma(int64(value))
}

// table holds the first rows of a list, or why the list is unavailable.
type table[Row any] struct {
	Rows       []Row
	TotalCount int
	Err        error
}

func makeTable[Row any](rows []Row, err error) table[Row] {
	return table[Row]{rows[:min(len(rows), maxRowCount)], len(rows), err}
}

type page struct {
	*admin.Status
	Charts    []chart
	Locks     table[admin.Lock]
	Conflicts table[admin.Conflict]
}

func (s *Server) servePage(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), listTimeout)
	defer cancel()
	var content page
	var queries sync.WaitGroup
	queries.Go(func() { content.Status = s.client.GetStatus(request.Context()) })
	queries.Go(func() { content.Locks = makeTable(s.client.ListLocks(ctx)) })
	queries.Go(func() { content.Conflicts = makeTable(s.client.ListConflicts(ctx, "")) })
	var histories []*samples
	router := s.node.Router()
	for _, reply := range membership.CallNodes(ctx, router, router.Topology().ListNodes(), listTimeout, historyMethod, &wire.Empty{}) {
		histories = append(histories, reply.Response)
	}
	for _, definition := range chartDefinitions {
		content.Charts = append(content.Charts, buildChart(definition, histories))
	}
	queries.Wait()
	content.Moves, content.StuckKeys = makeTable(content.Moves, nil).Rows, makeTable(content.StuckKeys, nil).Rows

	header := writer.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	header.Set("Cache-Control", "no-store")
	if err := getPageTemplate().Execute(writer, content); err != nil {
		slog.Debug("the status page was not delivered", "error", err)
	}
}
