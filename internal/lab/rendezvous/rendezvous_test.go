package rendezvous

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/testtier"
)

// joinMembers gives host i a clock that is i hours ahead of the first host's.
func joinMembers(t *testing.T, digests []Digest) (members []*Member) {
	origin, subnet := time.Now(), byte(1+rand.IntN(250))
	var hosts []Host
	for index := range digests {
		hosts = append(hosts, Host{"host-" + strconv.Itoa(index), netip.AddrFrom4([4]byte{127, subnet, byte(index / 250), byte(1 + index%250)})})
	}
	for index, digest := range digests {
		member, err := Join(Options{
			Hosts: hosts, Self: index, Port: 9200, Digest: digest, PrintProgress: t.Logf,
			Now: func() fabric.Instant { return fabric.Instant(time.Since(origin) + time.Duration(index)*time.Hour) },
		})
		if err != nil {
			t.Fatal(err)
		}
		members = append(members, member)
	}
	return members
}

func leaveAll(t *testing.T, members []*Member) {
	var group errgroup.Group
	for _, member := range members {
		group.Go(func() error { return member.Leave(false) })
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}
}

func TestThousandHostsAgreeOnStart(t *testing.T) {
	testtier.SkipIfShort(t)
	members := joinMembers(t, make([]Digest, 1000))
	defer leaveAll(t, members)
	var arrivedCount atomic.Int32
	starts := make([]Start, len(members))
	group, ctx := errgroup.WithContext(t.Context())
	for index, member := range members {
		group.Go(func() error {
			arrivedCount.Add(1)
			if err := member.WaitForStage(ctx, 1, nil); err != nil {
				return err
			}
			if count := arrivedCount.Load(); int(count) != len(members) {
				t.Errorf("host %d passed the barrier after %d arrivals", index, count)
			}
			clock, err := member.MeasureClock(ctx)
			if err != nil {
				return err
			}
			if clockError := clock.Offset + time.Duration(index)*time.Hour; clockError.Abs() > clock.RoundTrip/2+1 {
				t.Errorf("host %d: error %v with round trip %v", index, clockError, clock.RoundTrip)
			}
			starts[index], err = member.WaitForStart(ctx, 2, time.Duration(index))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	for index, start := range starts {
		if start != starts[0] || start.ClockError != time.Duration(len(members)-1) {
			t.Fatalf("host %d has start %+v, and the first %+v", index, start, starts[0])
		}
	}
}

func TestStallFailureAndMismatchReachOtherHosts(t *testing.T) {
	testtier.SkipIfShort(t)
	members := joinMembers(t, []Digest{{1}, {1}, {2}})
	defer leaveAll(t, []*Member{members[0], members[2]})
	expectError := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	expectError(members[2].WaitForStage(t.Context(), 1, nil), "another scenario, hosts file")
	members[1].ReportStall()
	expectError(members[0].WaitForStage(t.Context(), 1, func(context.Context) error { return members[1].Leave(true) }), "host host-1 failed")
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(encodeMessage(&groupStatus{Magic: protocolMagic, Stage: 3}))
	f.Add(encodeMessage(&hostStatus{Magic: protocolMagic, IsReady: true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reply, isReply := decodeMessage[groupStatus](data)
		if _, isRequest := decodeMessage[hostStatus](data); isReply && (isRequest || !bytes.Equal(encodeMessage(&reply), data)) {
			t.Errorf("%x is ambiguous or does not encode to itself", data)
		}
	})
}
