package test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/web"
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
	waitUntil(page.t, script, func() bool {
		var evaluation struct{ Result struct{ Value any } }
		page.callMethod("Runtime.evaluate", map[string]any{"expression": "(" + script + ") !== false"}, &evaluation)
		return evaluation.Result.Value == true
	})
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
	result.Faults = []report.Fault{{Action: "kill", Targets: []string{markup}, Seconds: 1}}
	result.Examples[report.Loops] = []report.Example{{Seconds: 1.5, Summary: markup, Timeline: []string{markup}}}
	path := filepath.Join(t.TempDir(), "report.html")
	requireNoError(t, web.WriteReport(path, result))
	page := openBrowser(t, "file://"+path)
	page.waitForScript(`getElement("verdict").textContent === "FAIL: violation count is 2"`)
	page.waitForScript(`getElement("promises").textContent.includes("VIOLATEDloops 2")`)
	page.waitForScript(`getElement("examples").textContent.includes('` + markup + `') && !getElement("markup")`)
}
