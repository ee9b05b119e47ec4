package packet

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

func TestSendTimeNeverOverstatesAge(t *testing.T) {
	const start = fabric.Timestamp(1 << 60)
	// The offsets cross the end of a period.
	for offset := -4 * time.Millisecond; offset < 4*time.Millisecond; offset += 70 * time.Microsecond {
		for _, age := range []time.Duration{-time.Second, 0, time.Millisecond, 8 * time.Second, 34 * time.Second} {
			sentAt := start.Add(offset)
			var decoded Packet
			sent := Packet{Kind: KindBroadcast, VNI: 1, SourceRack: 1, Racks: []fabric.RackID{2}, SendTime: NewSendTime(sentAt), Frame: AppendRARP(nil, 2)}
			if err := Decode(Append(nil, &sent), &decoded); err != nil {
				t.Fatal(err)
			}
			if actual := decoded.SendTime.GetAge(sentAt.Add(age)); actual > max(age, 0) || actual < age-3200*time.Microsecond {
				t.Errorf("at the offset %v, GetAge = %v, expected up to 3.2 ms below %v", offset, actual, age)
			}
		}
	}
}
