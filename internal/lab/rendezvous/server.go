package rendezvous

import (
	"errors"
	"net"
	"time"

	"bilvane.example/evpn/api/fabric"
)

const (
	// idleTimeout fails the startup when a host that has joined stops polling.
	idleTimeout = time.Minute
	// summaryInterval bounds the cost of summarizing, which is linear in the number of hosts.
	summaryInterval = 5 * time.Millisecond
	// The start of the load is announced this far ahead, so that every host learns it in time.
	minLoadLead, loadLeadPerHost = 1500 * time.Millisecond, 4 * time.Millisecond
	receiveBufferSize            = 4 << 20
)

// server runs on the first host. One goroutine owns its state.
type server struct {
	options  Options
	socket   *net.UDPConn
	statuses []hostStatus
	heardAt  []fabric.Instant
	summary  groupStatus
	// summarizedAt is when summary was last computed.
	summarizedAt fabric.Instant
	// allLeft is closed once every host has left.
	allLeft   chan struct{}
	leftCount int
}

func startServer(options Options) (*server, error) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(options.getServerAddress()))
	if err != nil {
		return nil, err
	}
	_ = socket.SetReadBuffer(receiveBufferSize) // A smaller buffer loses polls, which are repeated.
	s := &server{
		options: options, socket: socket, allLeft: make(chan struct{}),
		statuses: make([]hostStatus, len(options.Hosts)), heardAt: make([]fabric.Instant, len(options.Hosts)),
		summary: groupStatus{Magic: protocolMagic, Digest: options.Digest, FailedHost: noHost},
	}
	go s.serveRequests()
	return s, nil
}

func (s *server) serveRequests() {
	buffer := make([]byte, 256)
	for {
		length, source, err := s.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		request, isValid := decodeMessage[hostStatus](buffer[:length])
		if !isValid {
			continue
		}
		now := s.options.Now()
		if request.Digest == s.options.Digest {
			if request.Host < 0 || int(request.Host) >= len(s.statuses) || source.Addr() != s.options.Hosts[request.Host].Address {
				continue
			}
			s.recordStatus(now, request)
		}
		if now.Sub(s.summarizedAt) >= summaryInterval {
			s.summarizeStatuses(now)
		}
		reply := s.summary
		reply.SentAt, reply.RepliedAt = request.SentAt, now
		_, _ = s.socket.WriteToUDPAddrPort(encodeMessage(&reply), source) // The host polls again.
	}
}

// recordStatus only raises a host's status, so a delayed request has no effect.
func (s *server) recordStatus(now fabric.Instant, request hostStatus) {
	status := &s.statuses[request.Host]
	s.heardAt[request.Host] = now
	status.Stage, status.IsReady = max(status.Stage, request.Stage), status.IsReady || request.IsReady
	status.HasFailed, status.ClockError = status.HasFailed || request.HasFailed, max(status.ClockError, request.ClockError)
	s.summary.StallCount = max(s.summary.StallCount, request.StallCount)
	if request.HasLeft && !status.HasLeft {
		status.HasLeft = true
		if s.leftCount++; s.leftCount == len(s.statuses) {
			close(s.allLeft)
		}
	}
}

func (s *server) summarizeStatuses(now fabric.Instant) {
	summary := &s.summary
	s.summarizedAt, summary.Stage = now, 1<<32-1
	isReady, clockError := true, time.Duration(0)
	for index, status := range s.statuses {
		if status.Stage < summary.Stage {
			summary.Stage, summary.SlowestHost, summary.SlowHostCount = status.Stage, int32(index), 0
		}
		if status.Stage == summary.Stage {
			summary.SlowHostCount++
		}
		isSilent := s.heardAt[index] != 0 && now.Sub(s.heardAt[index]) > idleTimeout
		// Once the load is scheduled, the loss of a host is a fault that the others run through.
		if (status.HasFailed || isSilent) && summary.FailedHost == noHost && summary.Start.At == 0 {
			summary.FailedHost = int32(index)
		}
		isReady, clockError = isReady && status.IsReady, max(clockError, status.ClockError)
	}
	if isReady && summary.Start.At == 0 && summary.FailedHost == noHost {
		lead := minLoadLead + time.Duration(len(s.statuses))*loadLeadPerHost
		summary.Start = Start{At: now.Add(lead), WallClock: fabric.Timestamp(time.Now().Add(lead).UnixNano()), ClockError: clockError}
	}
}
