package api

import "testing"

func TestParseBitRate(t *testing.T) {
	for text, expected := range map[string]BitRate{"100Mbit": 1e8, "2.5 gbit/s": 25e8, "100KBit": 1e5, "1Tbit": 1e12, "123456bits": 123456, "0": 0, "0Mbit": 0} {
		rate, err := ParseBitRate(text)
		if again, _ := ParseBitRate(rate.String()); rate != expected || again != expected || err != nil {
			t.Errorf("%q: got %v, %v; expected %d", text, rate, err, expected)
		}
	}
	for _, text := range []string{"", "100", "100M", "100Mbps", "100MB", "-1Mbit", "1,5Gbit", "99kbit", "0.1bit", "1001Gbit", "1e9bit", "NaNbit"} {
		if rate, err := ParseBitRate(text); err == nil {
			t.Errorf("%q: got %v, expected an error", text, rate)
		}
	}
}
