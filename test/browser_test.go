package test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/ops/web"
)

// screenshotVariable names a directory for the screenshots of the pages.
const screenshotVariable = "EVPN_SCREENSHOTS"

func findProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("%s is not installed", name)
	}
	requireNoError(t, err)
	return path
}

// browser drives one page of headless Chromium by the DevTools protocol on a pipe.
type browser struct {
	t         *testing.T
	requests  *os.File
	responses *bufio.Reader
	sessionID string
	lastID    int
}

func openBrowser(t *testing.T, url string) *browser {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
		"--remote-debugging-pipe", "--window-size=1280,900", "--user-data-dir=" + t.TempDir(),
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, findProgram(t, "chromium"), arguments...)
	requestReader, requests, err := os.Pipe()
	requireNoError(t, err)
	defer requestReader.Close()
	responses, responseWriter, err := os.Pipe()
	requireNoError(t, err)
	defer responseWriter.Close()
	command.ExtraFiles = []*os.File{requestReader, responseWriter}
	// With a pipe as stderr, Wait also waits for the child processes that write to the profile directory.
	command.Stderr = io.Discard
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		// Chromium exits once its request pipe is closed.
		requests.Close()
		_ = command.Wait()
		responses.Close()
	})

	page := &browser{t: t, requests: requests, responses: bufio.NewReader(responses)}
	var target struct{ TargetID, SessionID string }
	page.callMethod("Target.createTarget", map[string]any{"url": url}, &target)
	page.callMethod("Target.attachToTarget", map[string]any{"targetId": target.TargetID, "flatten": true}, &target)
	page.sessionID = target.SessionID
	return page
}

func (page *browser) callMethod(method string, parameters map[string]any, result any) {
	page.t.Helper()
	page.lastID++
	request := map[string]any{"id": page.lastID, "method": method, "params": parameters}
	if page.sessionID != "" {
		request["sessionId"] = page.sessionID
	}
	data, err := json.Marshal(request)
	requireNoError(page.t, err)
	_, err = page.requests.Write(append(data, 0))
	requireNoError(page.t, err)
	for {
		data, err := page.responses.ReadBytes(0)
		requireNoError(page.t, err)
		var response struct {
			ID     int
			Result json.RawMessage
		}
		requireNoError(page.t, json.Unmarshal(data[:len(data)-1], &response))
		if response.ID == page.lastID {
			// A call that fails during a navigation has no result, and the caller repeats it.
			_ = json.Unmarshal(response.Result, result)
			return
		}
	}
}

// waitForScript runs script until it throws nothing and its value is not false.
func (page *browser) waitForScript(script string) {
	page.t.Helper()
	waitUntil(page.t, script, func() bool { return page.evaluateScript("("+script+") !== false") == true })
}

// evaluateScript returns the value of script, or nil if it throws.
func (page *browser) evaluateScript(script string) any {
	page.t.Helper()
	var evaluation struct{ Result struct{ Value any } }
	page.callMethod("Runtime.evaluate", map[string]any{"expression": script, "awaitPromise": true}, &evaluation)
	return evaluation.Result.Value
}

// waitForText waits until the text of element id contains expected.
func (page *browser) waitForText(id, expected string) {
	page.t.Helper()
	var text string
	defer func() {
		if page.t.Failed() {
			page.t.Logf("the text of #%s is %q, in a page with:\n%v", id, text, page.evaluateScript("document.body.innerText"))
		}
	}()
	waitUntil(page.t, fmt.Sprintf("#%s contains %q", id, expected), func() bool {
		text, _ = page.evaluateScript(fmt.Sprintf("getElement(%q).textContent", id)).(string)
		return strings.Contains(text, expected)
	})
}

// clickElement sends the mouse events of one click, which is number clickCount of a multiple click.
func (page *browser) clickElement(selector string, clickCount int) {
	page.t.Helper()
	page.waitForScript(fmt.Sprintf("document.querySelector(%q).scrollIntoView()", selector))
	box := page.evaluateScript(fmt.Sprintf("JSON.stringify(document.querySelector(%q).getBoundingClientRect())", selector))
	var rectangle struct{ X, Y, Width, Height float64 }
	requireNoError(page.t, json.Unmarshal([]byte(box.(string)), &rectangle))
	for _, kind := range []string{"mousePressed", "mouseReleased"} {
		page.callMethod("Input.dispatchMouseEvent", map[string]any{
			"type": kind, "button": "left", "clickCount": clickCount, "x": rectangle.X + rectangle.Width/2, "y": rectangle.Y + rectangle.Height/2,
		}, new(struct{}))
	}
}

func (page *browser) saveScreenshot(name string) {
	if directory := os.Getenv(screenshotVariable); directory != "" {
		var screenshot struct{ Data []byte }
		page.callMethod("Page.captureScreenshot", map[string]any{"captureBeyondViewport": true}, &screenshot)
		requireNoError(page.t, os.WriteFile(filepath.Join(directory, name), screenshot.Data, 0o644))
	}
}

func TestReportShowsViolationsAndKeepsTextAsText(t *testing.T) {
	t.Parallel()
	const markup = `</script><b id="markup">x</b>`
	result := report.New()
	result.Violations[report.Loops] = 2
	result.ExemptedDeadlines, result.Move = map[report.Violation]int{report.LateMoves: 1}, report.NewFigure(nil, []float64{1500})
	result.Faults = []report.Fault{{Action: "kill", Targets: []string{markup}, Seconds: 1}}
	result.Faults = append(result.Faults, report.Fault{Action: "pause", Targets: []string{"switch-2"}, Seconds: 3, UndoneSeconds: new(5.0), Outage: new(180.0)})
	result.Examples[report.FalseDetection] = []report.Example{{Seconds: 4, Summary: "switch-0 declared rack 1 dead"}}
	result.Examples[report.Loops] = []report.Example{{Seconds: 1.5, Summary: markup, Timeline: []string{markup}}}
	path := filepath.Join(t.TempDir(), "report.html")
	requireNoError(t, web.WriteReport(path, result))
	page := openBrowser(t, "file://"+path)
	page.waitForScript(`getElement("verdict").textContent === "FAIL: violation count is 2: 2 wrong answers and 0 missed deadlines."`)
	page.waitForText("promises", "in orderexcused")
	page.waitForText("figures", "1, max 1500.00")
	page.waitForScript(`getElement("promises").textContent.includes("VIOLATEDloops 2")`)
	page.waitForScript(`getElement("examples").textContent.includes('` + markup + `') && !getElement("markup")`)
	page.waitForScript(`["timeline", "faults", "failover"].every((id) => getElement(id).textContent.includes("#2"))`)
	page.waitForScript(`["fault", "violation", "false detection"].every((name) => getElement("timeline-legend").textContent.includes(name))`)
	page.waitForScript(`!getElement("examples").textContent.includes("switch-0") && getElement("false-detections").textContent.includes("at 4 s, during #1, #2: switch-0")`)
	page.waitForScript(`["stroke", "strokeDasharray"].every((property) =>
		new Set([...document.querySelectorAll("[data-marker] line")].map((line) => getComputedStyle(line)[property])).size === 2)`)
	page.saveScreenshot("report-violations.png")
}
