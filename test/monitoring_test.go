package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// startWeb returns the URL of 'evpn web' for the lab.
func (lab operatedLab) startWeb() string {
	url, _ := lab.startWebProcess("")
	return url
}

// startWebProcess returns the URL and the process of 'evpn web' on a free port.
func (space *workspace) startWebProcess(flags string) (string, *os.Process) {
	command := space.newCommand(context.Background(), "web --listen 127.0.0.1:0 "+flags)
	output, err := command.StdoutPipe()
	requireNoError(space.t, err)
	requireNoError(space.t, command.Start())
	space.t.Cleanup(func() {
		requireNoError(space.t, command.Process.Signal(os.Interrupt))
		requireNoError(space.t, command.Wait())
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	requireNoError(space.t, err)
	return strings.TrimSpace(strings.TrimPrefix(line, "Serving ")), command.Process
}

// sendRequest returns the status code and the body. headers alternates names and values.
func sendRequest(t *testing.T, client *http.Client, method, url string, headers ...string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	requireNoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := client.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return response.StatusCode, string(body)
}

func runPromtool(t *testing.T, input string, arguments ...string) {
	t.Helper()
	command := exec.Command(findProgram(t, "promtool"), arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", arguments, err, output)
	}
}

func newSocketClient(socketPath string) *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	}}}
}

func testMonitoring(lab operatedLab) {
	t, url := lab.t, lab.startWeb()
	switchClient := newSocketClient(lab.run.GetSocketPath(lab.run.Topology.Switches[0].ID))
	expectStatus := func(expected int, client *http.Client, method, url string, headers ...string) {
		t.Helper()
		if code, body := sendRequest(t, client, method, url, headers...); code != expected {
			t.Errorf("%s %s %v: status %d, expected %d: %s", method, url, headers, code, expected, body)
		}
	}
	expectStatus(http.StatusOK, switchClient, http.MethodGet, "http://localhost/readyz")
	expectStatus(http.StatusOK, http.DefaultClient, http.MethodGet, url+"readyz")
	expectStatus(http.StatusForbidden, http.DefaultClient, http.MethodGet, url+"metrics", "Host", "other.example")
	expectStatus(http.StatusForbidden, http.DefaultClient, http.MethodPost, url+"api/faults/undo", "Sec-Fetch-Site", "cross-site")
	expectStatus(http.StatusUnprocessableEntity, http.DefaultClient, http.MethodPost, url+"api/faults")

	lab.expectCommand("lab move 5 2", 0, "")
	lab.expectCommand("lab move 5 3", 0, "")
	lab.expectCommand("lab fault partition --role switch --index 0 --plane control", 0, "")
	lab.expectCommand("lab fault kill --role switch --index 1", 0, "")
	lab.expectCommand("lab fault link_down --role link --rack 1 --index 1", 0, "")
	var metrics string
	for _, pattern := range []string{
		`evpn_up{node="switch-1"} 0`, `evpn_serving{node="switch-0"} 0`, `evpn_racks{state="down"} 1`,
		`evpn_unsettled_reasons{kind="no_reflector",node="switch-0"} 1`,
		`evpn_address_convergence_seconds_count [1-9]`, `evpn_withdrawal_convergence_seconds_count [1-9]`,
	} {
		waitUntil(t, "the metrics match "+pattern, func() bool {
			_, metrics = sendRequest(t, http.DefaultClient, http.MethodGet, url+"metrics")
			return regexp.MustCompile(pattern).MatchString(metrics)
		})
	}
	expectStatus(http.StatusOK, switchClient, http.MethodGet, "http://localhost/healthz")
	if code, body := sendRequest(t, switchClient, http.MethodGet, "http://localhost/readyz"); code != http.StatusServiceUnavailable || !strings.Contains(body, "172.16.0.1") {
		t.Errorf("/readyz of a cut-off switch: status %d, expected 503 and its reflector: %s", code, body)
	}
	lab.expectCommand("show status", 1, "the link to rack 2 is down")
	runPromtool(t, metrics, "check", "metrics")
}

func TestNodeLogsJSON(t *testing.T) {
	t.Parallel()
	nodes := newTestFabric(t)
	nodes.startNode("reflector --json", "reflector", reflectorConfig)
	nodes.waitForLog("reflector", "\n")
	line, _, _ := bytes.Cut(nodes.readFile("reflector.log"), []byte("\n"))
	var entry struct{ Level, Msg, Role string }
	if err := json.Unmarshal(line, &entry); err != nil || entry.Level != "INFO" || entry.Msg != "started" || entry.Role != "reflector" {
		t.Errorf("the first line of the log is %s (error: %v), expected the start of a reflector", line, err)
	}
}

// testReportPage opens the HTML report of a run that had faultCount faults and no violation.
func testReportPage(t *testing.T, directory, faultCount string) {
	page := openBrowser(t, "file://"+filepath.Join(directory, "run.html"))
	page.waitForScript(`getElement("verdict").textContent.startsWith("PASS")`)
	page.waitForScript(`document.querySelectorAll("#timeline rect").length === ` + faultCount)
	page.waitForScript(`["failover", "moves"].every((id) => getElement(id).querySelector("circle") && getElement(id).textContent.includes("limit 1000 ms"))`)
	page.saveScreenshot("report.png")
}
