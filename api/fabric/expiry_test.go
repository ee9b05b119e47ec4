package fabric

import (
	"slices"
	"testing"
	"time"
)

func TestLatestAttachmentDecidesExpiry(t *testing.T) {
	expired := Attachment{Sequence: 5, IsExpired: true}
	for name, test := range map[string]struct {
		other    Attachment
		expected Timestamp
	}{
		"an earlier failure":                    {Attachment{Sequence: 4}, 5},
		"a failure after a return":              {Attachment{Sequence: 6}, 0},
		"a restart that has inherited the mark": {Attachment{Sequence: 6, IsUntested: true, IsExpired: true}, 6},
		"a link that returned unseen":           {Attachment{Sequence: 4, State: LinkStandby}, 0},
		"a later removal":                       {Attachment{Sequence: 6, IsRemoved: true}, 5},
	} {
		for _, links := range [][]Attachment{{expired, test.other}, {test.other, expired}} {
			if actual, _ := FindExpiryTime(slices.Values(links)); actual != test.expected {
				t.Errorf("%s: the expiry time is %d, expected %d", name, actual, test.expected)
			}
		}
	}
}

func TestRemovalOfLastLinkKeepsExpiry(t *testing.T) {
	var racks ExpiredRacks
	for index, step := range []struct {
		link                  Attachment
		hasChanged, isExpired bool
	}{
		{Attachment{Sequence: 1, IsExpired: true}, true, true},
		{Attachment{Sequence: 2, IsRemoved: true}, false, true},
		{Attachment{Sequence: 3}, true, false},
	} {
		if hasChanged := racks.Update(1, slices.Values([]Attachment{step.link})); hasChanged != step.hasChanged || racks.Contains(1) != step.isExpired {
			t.Errorf("step %d: changed is %t and expired is %t, expected %+v", index, hasChanged, racks.Contains(1), step)
		}
	}
}

func TestViewPresentsExpiredAddressAsTimeout(t *testing.T) {
	view, record := AddressView{Expired: ExpiredRacks{1: Timestamp(time.Hour)}}, Address{Sequence: 7, Rack: 1, IP: 9}
	if presented, isKnown := view.Present(record, true); !isKnown || !presented.IsTimeout() || presented.Sequence != record.Sequence {
		t.Errorf("got %+v, expected the timeout of %+v", presented, record)
	}
	view.Watermark = Timestamp(2 * time.Hour)
	if presented, isKnown := view.Present(record, true); isKnown {
		t.Errorf("got %+v below the floor, expected no record", presented)
	}
	record.Rack = 2
	if presented, isKnown := view.Present(record, true); !isKnown || presented != record {
		t.Errorf("got %+v, expected %+v", presented, record)
	}
}
