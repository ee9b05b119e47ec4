package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bilvane.example/evpn/internal/cli/result"
)

func checkIntegerFlags(t *testing.T, command *cobra.Command) (flagCount int) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		// This selects every flag that takes a number, whatever its type.
		if flag.Value.Set("100") != nil || flag.Value.String() != "100" || flag.Value.Type() == "string" {
			return
		}
		flagCount++
		for _, text := range []string{"0100", "0x64", "1e2", " 100", "1_00"} {
			if err := flag.Value.Set(text); err != nil || flag.Value.String() != "100" {
				t.Errorf("%s --%s %q is %s, %v", command.CommandPath(), flag.Name, text, flag.Value, err)
			}
		}
	})
	for _, child := range command.Commands() {
		flagCount += checkIntegerFlags(t, child)
	}
	return flagCount
}

func TestIntegerFlagsAreSpelledAsInFiles(t *testing.T) {
	if flagCount := checkIntegerFlags(t, newRootCommand()); flagCount < 10 {
		t.Errorf("found %d integer flags, expected at least 10", flagCount)
	}
}

func TestValidateRefusesWhatNodeWouldRefuse(t *testing.T) {
	writeDocumentedConfigs(t)
	for name, content := range map[string]string{"long.key": strings.Repeat("k", 81), "empty.key": ""} {
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	waitForOutput(t, "cert --dir pki --switch 10.0.0.1", result.ExitSuccess, "")
	const switchTLS = "tls: {ca: pki/ca.crt, certificate: pki/switch-10.0.0.1.pem}\nadmin:"
	for _, test := range []struct{ role, old, replacement, expected string }{
		{"switch", "admin:", switchTLS, "is valid"},
		{"switch", "admin:", "tls: {ca: pki/ca.crt, certificate: missing.pem}\nadmin:", "missing.pem: no such file"},
		{"reflector", "admin:", "tls: {ca: missing.crt, certificate: missing.pem}\nadmin:", "missing.crt: no such file"},
		{"reflector", "admin:", switchTLS, "expected reflector 10.255.0.1"},
		{"rack", "admin:", switchTLS, "expected rack"},
		{"reflector", "admin:", "tcp_md5: [{prefix: 192.0.2.0/24, key_file: missing.key}]\nadmin:", "missing.key: no such file"},
		{"reflector", "admin:", "tcp_md5: [{prefix: 192.0.2.0/24, key_file: long.key}]\nadmin:", "81 bytes"},
		{"reflector", "admin:", "tcp_md5: [{prefix: 192.0.2.0/24, key_file: empty.key}]\nadmin:", "0 bytes"},
		{"rack", "02:00:00:00:00:0a", "be:00:00:00:00:0a", "reserved"},
		{"rack", "192.168.0.10", "224.0.0.1", "unicast"},
	} {
		original, err := os.ReadFile(test.role + ".yaml")
		if err == nil {
			err = os.WriteFile("changed.yaml", []byte(strings.Replace(string(original), test.old, test.replacement, 1)), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		exitCode, output := runCommandLine("config validate " + test.role + " changed.yaml")
		if (exitCode == result.ExitSuccess) != (test.expected == "is valid") || !strings.Contains(output, test.expected) {
			t.Errorf("%s with %q: exit code %d, expected %q in: %s", test.role, test.replacement, exitCode, test.expected, output)
		}
	}
}

func TestOversizeInputFileIsRefused(t *testing.T) {
	writeDocumentedConfigs(t)
	if err := os.WriteFile("large", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Truncate("large", 40<<20); err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{
		"switch --config large", "config validate rack large", "deploy render large --output rendered", "lab run large", "lab sim large",
		"web --token-file large --admin switch.sock", "show status --inventory large",
		"reflector --asn 1 --router-id 10.0.0.1 --allow 127.0.0.0/8 --data-dir data --md5-key-file large",
	} {
		if exitCode, output := runCommandLine(line); exitCode == result.ExitSuccess || !strings.Contains(output, "larger than 32 MiB") {
			t.Errorf("evpn %s: exit code %d: %.200q", line, exitCode, output)
		}
	}
}
