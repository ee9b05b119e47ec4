package rendezvous

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"bilvane.example/evpn/api/fabric"
)

const (
	// PortCount is the number of UDP ports, from Options.Port, that a host uses.
	PortCount = 2
	// While it waits, a host polls at an interval that limits the first host to 5,000 requests a second.
	minPollInterval, pollIntervalPerHost = 15 * time.Millisecond, 200 * time.Microsecond
	idlePollInterval                     = time.Second
	clockSampleCount                     = 24
	progressInterval                     = 5 * time.Second
	// leaveTimeout bounds how long a host tries to deliver its last status.
	leaveTimeout = 2 * time.Second
)

// Host is one participant.
type Host struct {
	Name    string
	Address netip.Addr
}

// Options configures one host's Member.
type Options struct {
	Hosts []Host
	// Self is an index into Hosts.
	Self   int
	Port   uint16
	Digest Digest
	// Now reads this host's monotonic clock.
	Now           func() fabric.Instant
	PrintProgress func(format string, arguments ...any)
}

func (options *Options) getServerAddress() netip.AddrPort {
	return netip.AddrPortFrom(options.Hosts[0].Address, options.Port+1)
}

// ClockEstimate relates this host's monotonic clock to the first host's.
type ClockEstimate struct {
	// At is the local time of the measurement.
	At fabric.Instant `json:"at"`
	// Offset is the first host's clock minus the local one. Whatever the asymmetry of the path, its
	// error is at most half of RoundTrip.
	Offset    time.Duration `json:"offset"`
	RoundTrip time.Duration `json:"round_trip"`
}

// Member is one host's end of the rendezvous. One goroutine at a time may call its methods.
type Member struct {
	options Options
	socket  *net.UDPConn
	server  *server
	closed  chan struct{}
	// replied signals a new reply.
	replied chan struct{}
	// mutex guards the remaining fields.
	mutex  sync.Mutex
	status hostStatus
	group  groupStatus
	// samples holds one estimate for each of the latest replies.
	samples []ClockEstimate
}

// Join binds this host's ports and starts polling. The caller calls Leave.
func Join(options Options) (*Member, error) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(options.Hosts[options.Self].Address, options.Port)))
	if err != nil {
		return nil, err
	}
	member := &Member{
		options: options, socket: socket, closed: make(chan struct{}), replied: make(chan struct{}, 1),
		status: hostStatus{Magic: protocolMagic, Digest: options.Digest, Host: int32(options.Self)},
		group:  groupStatus{Digest: options.Digest, FailedHost: noHost},
	}
	if options.Self == 0 {
		if member.server, err = startServer(options); err != nil {
			return nil, errors.Join(err, socket.Close())
		}
	}
	go member.receiveReplies()
	go func() {
		for {
			select {
			case <-member.closed:
				return
			case <-time.After(idlePollInterval):
				member.sendStatus()
			}
		}
	}()
	return member, nil
}

func (member *Member) sendStatus() {
	member.mutex.Lock()
	request := member.status
	member.mutex.Unlock()
	request.SentAt = member.options.Now()
	// An unreachable network is like a lost request.
	_, _ = member.socket.WriteToUDPAddrPort(encodeMessage(&request), member.options.getServerAddress())
}

func (member *Member) receiveReplies() {
	buffer := make([]byte, 256)
	for {
		length, source, err := member.socket.ReadFromUDPAddrPort(buffer)
		now := member.options.Now()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		reply, isValid := decodeMessage[groupStatus](buffer[:length])
		if !isValid || source != member.options.getServerAddress() || reply.SentAt > now {
			continue
		}
		roundTrip := now.Sub(reply.SentAt)
		member.mutex.Lock()
		if reply.RepliedAt > member.group.RepliedAt {
			member.group = reply
			member.samples = append(member.samples[max(0, len(member.samples)-clockSampleCount+1):],
				ClockEstimate{At: now, Offset: reply.RepliedAt.Sub(now) + roundTrip/2, RoundTrip: roundTrip})
		}
		member.mutex.Unlock()
		select {
		case member.replied <- struct{}{}:
		default:
		}
	}
}

func (member *Member) updateStatus(update func(*hostStatus)) hostStatus {
	member.mutex.Lock()
	defer member.mutex.Unlock()
	update(&member.status)
	return member.status
}

// pollUntil polls quickly until isDone returns true or an error.
func (member *Member) pollUntil(ctx context.Context, isDone func(groupStatus) (bool, error)) error {
	ticker := time.NewTicker(minPollInterval + time.Duration(len(member.options.Hosts))*pollIntervalPerHost)
	defer ticker.Stop()
	member.sendStatus()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
			member.sendStatus()
		case <-member.replied:
		}
		member.mutex.Lock()
		group := member.group
		member.mutex.Unlock()
		if isComplete, err := isDone(group); isComplete || err != nil {
			return err
		}
	}
}

// waitForGroup is pollUntil with progress lines. It fails if any host has.
func (member *Member) waitForGroup(ctx context.Context, isDone func(groupStatus) (bool, error)) error {
	hosts := member.options.Hosts
	getName := func(index int32) string { return hosts[min(max(0, int(index)), len(hosts)-1)].Name }
	var last groupStatus
	describeDelay := func() string {
		if last.RepliedAt == 0 {
			return fmt.Sprintf("a reply from host %s at %v", hosts[0].Name, member.options.getServerAddress())
		}
		return fmt.Sprintf("%d of %d hosts, such as %s", last.SlowHostCount, len(hosts), getName(last.SlowestHost))
	}
	printedAt, repliedAt := time.Now(), time.Now()
	err := member.pollUntil(ctx, func(group groupStatus) (bool, error) {
		if group.RepliedAt != last.RepliedAt {
			last, repliedAt = group, time.Now()
		}
		switch {
		case group.Digest != member.options.Digest:
			return false, fmt.Errorf("host %s has another scenario, hosts file or certificate authority than this host", hosts[0].Name)
		case group.FailedHost != noHost:
			return false, fmt.Errorf("host %s failed during startup; see its output", getName(group.FailedHost))
		case group.RepliedAt != 0 && time.Since(repliedAt) > idleTimeout:
			return false, fmt.Errorf("host %s has not replied for %v", hosts[0].Name, idleTimeout)
		case time.Since(printedAt) > progressInterval:
			member.options.PrintProgress("waiting for %s", describeDelay())
			printedAt = time.Now()
		}
		return isDone(group)
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("timeout while waiting for %s: %w", describeDelay(), err)
	}
	return err
}

// WaitForStage returns once every host has reached stage. handleStall, if not nil, is called
// whenever another host has called ReportStall more often than this one has seen.
func (member *Member) WaitForStage(ctx context.Context, stage uint32, handleStall func(context.Context) error) error {
	stallCount := member.updateStatus(func(status *hostStatus) { status.Stage = stage }).StallCount
	return member.waitForGroup(ctx, func(group groupStatus) (bool, error) {
		if group.Stage < stage && group.StallCount > stallCount && handleStall != nil {
			stallCount = group.StallCount
			return false, handleStall(ctx)
		}
		return group.Stage >= stage, nil
	})
}

// ReportStall publishes that this host's reflectors have stopped receiving addresses.
func (member *Member) ReportStall() {
	member.updateStatus(func(status *hostStatus) { status.StallCount++ })
}

// MeasureClock returns the estimate of the fastest of a series of new exchanges.
func (member *Member) MeasureClock(ctx context.Context) (estimate ClockEstimate, err error) {
	startedAt := member.options.Now()
	if member.server != nil {
		return ClockEstimate{At: startedAt}, nil
	}
	err = member.waitForGroup(ctx, func(groupStatus) (bool, error) {
		member.mutex.Lock()
		defer member.mutex.Unlock()
		if len(member.samples) < clockSampleCount || member.samples[0].At < startedAt {
			return false, nil
		}
		estimate = slices.MinFunc(member.samples, func(a, b ClockEstimate) int { return int(a.RoundTrip - b.RoundTrip) })
		return true, nil
	})
	return estimate, err
}

// WaitForStart publishes that this host is ready, and returns once all are.
func (member *Member) WaitForStart(ctx context.Context, stage uint32, clockError time.Duration) (start Start, err error) {
	member.updateStatus(func(status *hostStatus) { status.Stage, status.IsReady, status.ClockError = stage, true, clockError })
	err = member.waitForGroup(ctx, func(group groupStatus) (bool, error) {
		start = group.Start
		return start.At != 0, nil
	})
	return start, err
}

// Leave publishes the host's last status and releases its ports. The first host keeps replying
// until the others have left, for a limited time.
func (member *Member) Leave(hasFailed bool) error {
	member.updateStatus(func(status *hostStatus) { status.HasLeft, status.HasFailed = true, hasFailed })
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	leftAt := member.options.Now()
	// After a timeout the other hosts notice the silence.
	_ = member.pollUntil(ctx, func(group groupStatus) (bool, error) { return group.SentAt > leftAt, nil })
	close(member.closed)
	if member.server == nil {
		return member.socket.Close()
	}
	select {
	case <-member.server.allLeft:
		// The reply to the last host may not have been sent yet.
		time.Sleep(minPollInterval)
	case <-time.After(2 * leaveTimeout):
	}
	return errors.Join(member.socket.Close(), member.server.socket.Close())
}
