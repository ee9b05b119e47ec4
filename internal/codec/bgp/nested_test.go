package bgp

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"
)

func TestInconsistentLengthInReflectedAttributeWithdrawsRoutes(t *testing.T) {
	for name, test := range map[string]struct {
		attributeType AttributeType
		value         string
		isValid       bool
	}{
		"tunnel with both sub-TLV sizes": {AttributeTunnelEncapsulation, "00080007" + "0101aa" + "800001bb" + "00080000", true},
		"no tunnel":                      {AttributeTunnelEncapsulation, "", false},
		"truncated tunnel type":          {AttributeTunnelEncapsulation, "00", false},
		"TLV overruns":                   {AttributeTunnelEncapsulation, "00080004" + "0100", false},
		"sub-TLV overruns":               {AttributeTunnelEncapsulation, "00080003" + "0102aa" + "00080000", false},
		"IPv6 community":                 {AttributeIPv6Communities, strings.Repeat("00", 20), true},
		"short IPv6 community":           {AttributeIPv6Communities, strings.Repeat("00", 19), false},
		"attribute set":                  {AttributeSet, "0000fde8" + "40010100", true},
		"set without origin":             {AttributeSet, "0000fd", false},
		"attribute overruns set":         {AttributeSet, "0000fde8" + "40010200", false},
		"NLRI in set":                    {AttributeSet, "0000fde8" + "800f03001946", false},
	} {
		t.Run(name, func(t *testing.T) {
			value, err := hex.DecodeString(test.value)
			if err != nil {
				t.Fatal(err)
			}
			err = new(Update).parseAttribute(Attribute{Flags: FlagOptional | FlagTransitive, Type: test.attributeType, Value: value})
			if _, isWithdrawn := errors.AsType[WithdrawError](err); isWithdrawn == test.isValid || test.isValid && err != nil {
				t.Errorf("the error is %v, expected that the attribute is valid: %t", err, test.isValid)
			}
		})
	}
}
