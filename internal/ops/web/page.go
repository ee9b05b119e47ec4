// Package web renders the HTML report of a lab run, and serves the live page and the Prometheus
// metrics of a fabric. It does nothing at init, because every switch links it.
package web

import (
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"

	"bilvane.example/evpn/internal/lab/report"
)

var (
	//go:embed assets/style.css
	styleSheet string
	//go:embed assets/common.js
	commonScript string
	//go:embed assets/report.html
	reportBody string
	//go:embed assets/report.js
	reportScript string
	//go:embed assets/live.html
	liveBody string
	//go:embed assets/live.js
	liveScript string
)

// renderPage returns a self-contained document whose policy admits only its own script and style.
// data must come from encoding/json, which escapes "<", so that it cannot end its element.
func renderPage(title, body, script string, data []byte) []byte {
	script = commonScript + script
	computeHash := func(text string) string {
		digest := sha256.Sum256([]byte(text))
		return base64.StdEncoding.EncodeToString(digest[:])
	}
	return fmt.Appendf(nil, `<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; connect-src 'self'; script-src 'sha256-%s'; style-src 'sha256-%s'">
<title>%s</title><style>%s</style>
<body>%s<script id="data" type="application/json">%s</script><script>%s</script></body></html>
`, computeHash(script), computeHash(styleSheet), title, styleSheet, body, data, script)
}

// WriteReport saves result as one HTML file that needs no network.
func WriteReport(path string, result *report.Report) error {
	type judgedPromise struct {
		report.Promise
		Verdict string `json:"verdict"`
	}
	var promises []judgedPromise
	for _, promise := range report.ListPromises() {
		promises = append(promises, judgedPromise{promise, result.JudgePromise(promise)})
	}
	data, err := json.Marshal(map[string]any{"report": result, "promises": promises, "conclusion": result.FormatConclusion()})
	if err == nil {
		err = os.WriteFile(path, renderPage("EVPN lab report", reportBody, reportScript, data), 0o644)
	}
	if err != nil {
		return fmt.Errorf("write HTML report: %w", err)
	}
	return nil
}
