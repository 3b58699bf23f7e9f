package console

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const (
	// browserVariable names the browser's executable. If it is set, a missing browser fails the test.
	browserVariable = "GENSWITCH_BROWSER"
	// screenshotVariable names a directory for screenshots.
	screenshotVariable = "GENSWITCH_SCREENSHOT_DIR"
	// browserTimeout only turns a hang into a failure.
	browserTimeout = 90 * time.Second
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

// browser is a tab of headless Chromium. Its methods fail the test on any error.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *browser {
	path, err := exec.LookPath(cmp.Or(os.Getenv(browserVariable), "chromium"))
	if err != nil && os.Getenv(browserVariable) == "" {
		t.Skipf("no browser: install chromium, or set %s", browserVariable)
	} else if err != nil {
		t.Fatal(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1320, 900), chromedp.DisableGPU)
	for _, flag := range []string{"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync"} {
		options = append(options, chromedp.Flag(flag, true))
	}
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	// The first action starts the browser, which lives as long as that action's context.
	if err := chromedp.Do(ctx); err != nil {
		t.Fatal(err)
	}
	return &browser{t, ctx}
}

func runAction[Result any](b *browser, action chromedp.Action[Result]) Result {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, browserTimeout)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	if err != nil {
		text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		b.t.Fatalf("%v; the page shows:\n%s", err, text)
	}
	return result
}

func (b *browser) waitUntil(expression string) {
	b.t.Helper()
	runAction(b, chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
		for {
			if holds, err := chromedp.Evaluate[bool]("Boolean("+expression+")")(ctx, target); err != nil {
				return fmt.Errorf("wait until %s: %w", expression, err)
			} else if holds {
				return nil
			}
			time.Sleep(20 * time.Millisecond)
		}
	}))
}

func (b *browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelector(%q)?.innerText.includes(%q)", selector, text))
}

func (b *browser) getText(selector string) string {
	b.t.Helper()
	return runAction(b, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%q).textContent", selector)))
}

// clickElement waits until the element is enabled and not covered. It checks that and clicks in one task,
// because a poll or the staleness banner can move the element at any time.
func (b *browser) clickElement(selector string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf(`((element) => {
		if (!element?.checkVisibility() || element.disabled) return false;
		element.scrollIntoView({block: "center"});
		const {x, y, width, height} = element.getBoundingClientRect();
		return element.contains(document.elementFromPoint(x + width / 2, y + height / 2)) && (element.click(), true);
	})(document.querySelector(%q))`, selector))
}

func (b *browser) typeText(selector, text string) {
	b.t.Helper()
	b.setValue(selector, "")
	runAction(b, chromedp.SendKeys(chromedp.CSS(selector), text))
}

func (b *browser) setValue(selector, value string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelector(%q)?.checkVisibility()", selector))
	b.waitUntil(fmt.Sprintf(`Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event("change"))`, selector, value))
}

// confirmDialog returns once the dialog's request has succeeded.
func (b *browser) confirmDialog() {
	b.t.Helper()
	b.clickElement("#dialog-confirm")
	b.waitUntil(`!document.querySelector("dialog").open`)
}

func (b *browser) saveScreenshot(name string) {
	b.t.Helper()
	if directory := os.Getenv(screenshotVariable); directory != "" {
		path := filepath.Join(directory, strings.ReplaceAll(name, " ", "-")+".png")
		if err := os.WriteFile(path, runAction(b, chromedp.FullScreenshot(100)), 0o644); err != nil {
			b.t.Fatal(err)
		}
	}
}
