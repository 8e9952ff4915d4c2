package admin_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	// screenshotVariable names a directory that receives a screenshot of each state of the page.
	screenshotVariable       = "DUPLEXFS_TEST_SCREENSHOTS"
	phoneWidth, desktopWidth = 390, 1220
)

// browserTab is a page in Chromium.
type browserTab struct {
	*admintest.Fixture
	ctx context.Context
}

func openTab(f *admintest.Fixture, url string) *browserTab {
	browser, err := exec.LookPath("chromium")
	require.NoError(f.T, err, "this test needs the chromium package")
	ctx, stopBrowser := chromedp.NewExecAllocator(f.T.Context(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(browser), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update",
			true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))...)
	f.T.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	f.T.Cleanup(closeTab)
	tab := &browserTab{f, ctx}
	tab.runActions(chromedp.Navigate(url))
	return tab
}

func (b *browserTab) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.T.Helper()
	require.NoError(b.T, chromedp.Do(b.ctx, actions...))
}

func (b *browserTab) evaluateScript(expression string) string {
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	if err != nil {
		return err.Error()
	}
	return result
}

// waitForContent waits until the visible text of the element with id matches pattern.
func (b *browserTab) waitForContent(id, pattern string) {
	b.T.Helper()
	b.WaitForText(pattern, func() string {
		return b.evaluateScript(
			fmt.Sprintf("document.getElementById(%q)?.checkVisibility() && document.getElementById(%[1]q).innerText", id))
	})
}

// requireLayout checks that nothing is off screen, on a phone and on a desktop.
func (b *browserTab) requireLayout(stateName string) {
	b.T.Helper()
	for _, width := range []int64{phoneWidth, desktopWidth} {
		b.runActions(chromedp.EmulateViewport(width, 800))
		require.Empty(b.T,
			b.evaluateScript(`[...document.querySelectorAll("html, `+
				`section")].filter(part => part.scrollWidth > part.clientWidth).map(part => part.outerHTML)`))
		if directory := os.Getenv(screenshotVariable); directory != "" {
			image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
			require.NoError(b.T, err)
			require.NoError(b.T,
				os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%d.png", stateName, width)), image, 0o644))
		}
	}
}

func TestPageFollowsTheClusterAndShowsLostContact(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, devcluster.Config{Gateways: 3, Stores: 1, Hosts: 2})
	f.CreateConflict("claims/2027/north/settlement-letter.pdf")
	stopLoad := startLoad(f)
	tab := openTab(f, "http://"+f.Gateways[0].HTTPAddress)
	tab.evaluateScript(`window.marker = "first load"`)
	tab.waitForContent("summary", "(?s)Serving: yes.*In sync: yes")
	tab.waitForContent("locks", `Waiting[^\n]*\nclaims/sequence.lock\s+h0\s+1\s+h1\s`)
	tab.waitForContent("hosts", `Calls/s\nh1\s`)
	tab.waitForContent("directories", `Calls/s\nclaims/intake/\s`)
	tab.waitForContent("latency", `median [\d.]+\s+99th percentile [\d.]+`)
	getCallsLine := func() string {
		return tab.evaluateScript(`document.querySelector("#throughput path.line2").getAttribute("d")`)
	}
	f.WaitForText("(L.*){3}", getCallsLine)
	tab.waitForContent("header", `healthy\s+Updated [-\d]+ [:\d]+ UTC by gateway 1`)
	tab.requireLayout("healthy")

	listValues := func() string {
		return strings.Join(regexp.MustCompile(`-[\d.]+`).FindAllString(getCallsLine(), -1), "")
	}
	pastValues := listValues()
	f.Gateways[2].Kill()
	tab.waitForContent("summary", `(?s)Serving: yes.*Start gateway 3`)
	tab.waitForContent("header", "degraded")
	require.Contains(t, listValues(), pastValues)
	tab.requireLayout("degraded")
	stopLoad()

	f.Gateways[1].Pause()
	tab.waitForContent("summary", `(?s)Serving: no.*In sync: unknown.*Start gateway 2.*duplexfs recover`)
	tab.waitForContent("header", `duplexfs\s+outage`)
	tab.waitForContent("backlog", "export unknown")
	tab.requireLayout("outage")
	f.Gateways[1].Resume()
	require.NoError(t, f.Gateways[2].Restart(t.Context()))
	tab.waitForContent("header", "healthy")

	f.Gateways[0].Pause()
	tab.waitForContent("contact",
		`(?s)No contact with gateway 1.*did not answer.* \d+ s old.*Open gateway 2.*Open gateway 3`)
	require.NotRegexp(t, "healthy|Serving", tab.evaluateScript("document.title + document.body.innerText"))
	tab.requireLayout("no-contact")
	f.Gateways[0].Resume()
	tab.waitForContent("header", "healthy")

	f.Gateways[0].Kill()
	tab.waitForContent("contact", "The connection failed")
	tab.waitForContent("header", `no contact\s+Updated`)
	require.Equal(t, "first load", tab.evaluateScript("window.marker"))
	tab.runActions(chromedp.Click(chromedp.CSS("#links a")))
	tab.waitForContent("header", `degraded\s+Updated .* by gateway 2`)
}

func TestPageShowsNamesAsTextAndACommandThatResolvesTheConflict(t *testing.T) {
	t.Parallel()
	f := admintest.StartFixture(t, admintest.SmallCluster)
	tab := openTab(f, "http://"+f.Gateways[0].HTTPAddress)
	const path = `claims/<b>it's $HOME & "quoted".pdf`
	f.CreateConflict(path)
	f.HoldLock(0, "claims/<i>"+strings.Repeat("long", 50), "true")
	tab.waitForContent("conflicts", "\n"+regexp.QuoteMeta(path)+"\n")
	tab.waitForContent("locks", `claims/<i>(long)+\s+h0`)
	tab.requireLayout("names")

	command := tab.evaluateScript(`document.querySelector("#conflicts code").innerText`)
	f.RunScript(0, `binary=$1 cluster=$2; duplexfs() { "$binary" "$@" --cluster "$cluster"; }; cd claims; `+command,
		f.Config.Binary, f.InfoPath())
	tab.waitForContent("conflicts", "None")
}
