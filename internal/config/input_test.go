package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBlankSegmentsPermitNothing(t *testing.T) {
	for _, value := range []string{"", " null", " ~", " []", " # 100"} {
		path := filepath.Join(t.TempDir(), "switch.yaml")
		text := "router_id: 10.0.0.1\nasn: 1\nreflectors: [{router_id: 10.0.0.2, address: \"127.0.0.1:2\"}]\n" +
			"links:\n  - rack: 1\n    address: 127.0.0.1:4\n    static_segments:\n    segments:" + value + "\n"
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadSwitch(path); err == nil || !strings.Contains(err.Error(), ":8: links[0].segments: empty list") {
			t.Errorf("segments:%s gave the error %v", value, err)
		}
	}
}

func TestVNIRangeIsSpelledLikeAnyInteger(t *testing.T) {
	for _, text := range []string{"100-1000", "0100-01000", "0x64-0x3E8", "100 - 1_000", "+100-1e3"} {
		var span VNIRange
		if err := span.UnmarshalText([]byte(text)); err != nil || span != (VNIRange{100, 1000}) {
			t.Errorf("%q is %+v, %v", text, span, err)
		}
	}
	for _, text := range []string{"", "-", "100-", "-100", "0", "200-100", "1-16777216", "1.000", "1,000", "0o100"} {
		if err := new(VNIRange).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
