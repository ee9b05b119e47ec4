package main

import (
	"fmt"
	"math/rand"
	"slices"
	"strings"
	"syscall"
	"time"
)

const actionKill, actionPause, actionImpair = "kill", "pause", "impair"

const allFaultKinds = "link,link,link-flap,rack-links,switch,switch,rack-switches,reflector,site-reflectors,all-reflectors," +
	"all-routers,site-partition,random-partition,mesh-partition,switch-sessions,rack-sessions,switch-uplink,tunnel,degradation," +
	"rack-process,rack-process,rack-and-switches,all-nodes,history-loss,brief-heal,heavy-loss"

// extraFaultKinds are drawn only if --faults names them, so that a seed keeps its plan.
const extraFaultKinds = "tcp-loss,udp-loss,large-packet-loss,jitter,long-delay,long-pause"

// The values of Fault.Filter. A large packet has more than largePacketSize bytes.
const filterTCP, filterUDP, filterLarge, largePacketSize = "tcp", "udp", "large", 576

// Fault kills or pauses the node in From, or impairs the packets between From and To.
type Fault struct {
	Kind, Action, Disk string
	From, To           NodeSet
	IsOneWay           bool
	Loss               float64
	Start, End, Delay  time.Duration
	// Jitter bounds a random delay per packet, which reorders. Filter limits the fault to some packets.
	Jitter time.Duration
	Filter string
}

func (fault *Fault) affectsPacket(from, to int, packet []byte) bool {
	if fault.Filter == filterTCP && packet[9] != syscall.IPPROTO_TCP || fault.Filter == filterUDP && packet[9] != syscall.IPPROTO_UDP ||
		fault.Filter == filterLarge && len(packet) <= largePacketSize {
		return false
	}
	return fault.From.contains(from) && fault.To.contains(to) || !fault.IsOneWay && fault.From.contains(to) && fault.To.contains(from)
}

func (fault Fault) String() string {
	text := fmt.Sprintf("%.3f-%.3fs %s: %s %v %s", fault.Start.Seconds(), fault.End.Seconds(), fault.Kind, fault.Action, fault.From, fault.Disk)
	if fault.Action == actionImpair {
		text += fmt.Sprintf("to %v one_way=%t loss=%g delay=%s jitter=%s", fault.To, fault.IsOneWay, fault.Loss, fault.Delay, fault.Jitter)
	}
	return text
}

// planFaults draws groups of overlapping faults, with 1.5 to 4 s between groups. Times are relative to the start of the load.
func planFaults(record *Record, random *rand.Rand) {
	drawDuration := func(low, high int) time.Duration { return time.Duration(low+random.Intn(high-low)) * time.Millisecond }
	options := record.Options
	for at := time.Second; options.FaultKinds != "none" && at < options.Duration-4*time.Second; at += drawDuration(1500, 4000) {
		groupStart, usedNodes, rack := at, NodeSet(0), drawValue(random, largeRack, drawNode(random, allRacks), drawNode(random, allRacks))
		for range 1 + random.Intn(options.MaxOverlap) {
			template := Fault{Kind: drawValue(random, strings.Split(options.FaultKinds, ",")...), Start: groupStart + drawDuration(0, 2000)}
			template.End = min(options.Duration, template.Start+drawValue(random, drawDuration(50, 800), drawDuration(800, 3000), drawDuration(3000, 6000), drawDuration(3000, 6000)))
			for _, fault := range expandFault(record, random, template, drawValue(random, rack, rack, drawNode(random, allRacks))) {
				if fault.Action != actionImpair {
					if usedNodes&fault.From != 0 {
						continue
					}
					usedNodes |= fault.From
				}
				record.Faults, at = append(record.Faults, fault), max(at, fault.End)
			}
		}
	}
}

// expandFault returns the faults of template.Kind, with targets near rack.
func expandFault(record *Record, random *rand.Rand, template Fault, rack int) (faults []Fault) {
	site, rackSwitches := getSiteNodes(rack%siteCount), record.Links[rack]
	oneSwitch, subset, action := makeSet(drawNode(random, rackSwitches)), NodeSet(random.Uint64()), drawValue(random, actionKill, actionKill, actionPause)
	disks := drawValue(random, []string{"kept"}, []string{"old"}, []string{"empty"}, []string{"kept", "old", "empty"})
	stopNodes := func(nodes NodeSet) {
		maxStagger := drawValue(random, 1, 1, max(1, (template.End-template.Start)/2))
		for _, node := range nodes.listNodes() {
			fault := template
			fault.Action, fault.From, fault.End = action, makeSet(node), fault.End-time.Duration(random.Int63n(int64(maxStagger)))
			if action == actionKill && node < firstSwitch {
				fault.Disk = drawValue(random, disks...)
			}
			faults = append(faults, fault)
		}
	}
	dropPackets := func(from, to NodeSet) { faults = append(faults, drawPacketDrop(random, template, from, to)) }
	switch template.Kind {
	case "link":
		dropPackets(makeSet(rack), oneSwitch)
	case "link-flap":
		for end := template.End; template.Start < end; template.Start = template.End + time.Duration(50+random.Intn(600))*time.Millisecond {
			template.End = min(end, template.Start+time.Duration(100+random.Intn(800))*time.Millisecond)
			dropPackets(makeSet(rack), oneSwitch)
		}
	case "rack-links":
		dropPackets(makeSet(rack), rackSwitches)
	case "switch":
		stopNodes(oneSwitch)
	case "rack-switches":
		stopNodes(rackSwitches)
	case "long-pause":
		action, template.End = actionPause, min(record.Options.Duration, template.Start+drawMilliseconds(random, 7000, 10000, 14000))
		stopNodes(drawValue(random, oneSwitch, rackSwitches))
	case "reflector":
		stopNodes(makeSet(drawNode(random, site&allReflectors)))
	case "site-reflectors":
		stopNodes(site & allReflectors)
	case "all-reflectors":
		stopNodes(allReflectors)
	case "all-routers":
		action, disks = actionKill, []string{"kept"}
		stopNodes(allRouters)
	case "rack-process":
		stopNodes(makeSet(rack) | subset&allRacks&site)
	case "rack-and-switches":
		stopNodes(makeSet(rack) | rackSwitches)
	case "all-nodes":
		action, disks = actionKill, []string{"kept"}
		stopNodes(drawValue(random, allNodes, site))
	case "history-loss":
		if random.Intn(2) == 0 {
			dropPackets(makeSet(rack), rackSwitches)
		} else {
			dropPackets(drawValue(random, oneSwitch, rackSwitches), allReflectors)
		}
		length := template.End - template.Start
		template.Start, template.End = template.Start+length/2, template.End-length/8
		action, disks = actionKill, drawValue(random, []string{"old"}, []string{"empty"}, []string{"old", "empty"})
		stopNodes(allReflectors)
	case "brief-heal":
		side := drawValue(random, site, subset)
		for end := template.End; template.Start < end; template.Start = template.End + drawMilliseconds(random, 5, 20, 50, 120, 300) {
			template.End = min(end, template.Start+time.Duration(400+random.Intn(1600))*time.Millisecond)
			dropPackets(allRouters&side, allRouters&^side)
		}
	default:
		return expandUnderlayFault(record, random, template, rack, oneSwitch, subset)
	}
	return faults
}

// expandUnderlayFault handles the kinds of expandFault that impair the paths between two sets of nodes once.
func expandUnderlayFault(record *Record, random *rand.Rand, template Fault, rack int, oneSwitch, subset NodeSet) (faults []Fault) {
	site, rackSwitches := getSiteNodes(rack%siteCount), record.Links[rack]
	dropPackets := func(from, to NodeSet) { faults = append(faults, drawPacketDrop(random, template, from, to)) }
	switch template.Kind {
	case "heavy-loss":
		nodes := drawValue(random, oneSwitch, allRouters&site, makeSet(rack))
		dropPackets(nodes, allRouters&^nodes)
		faults[0].Loss, faults[0].Delay = drawValue(random, 0.1, 0.3, 0.6), drawMilliseconds(random, 0, 0, 25)
	case "tcp-loss", "udp-loss", "large-packet-loss":
		nodes := drawValue(random, oneSwitch, rackSwitches, allRouters&site, makeSet(drawNode(random, allReflectors)))
		dropPackets(nodes, allRouters&^nodes)
		faults[0].Filter, _, _ = strings.Cut(template.Kind, "-")
	case "jitter", "long-delay":
		nodes := drawValue(random, oneSwitch, allRouters&site, makeSet(rack), makeSet(drawNode(random, allReflectors)))
		dropPackets(nodes, allRouters&^nodes)
		if faults[0].Loss = 0; template.Kind == "jitter" {
			faults[0].Jitter = drawMilliseconds(random, 130, 200, 400)
		} else {
			faults[0].Delay = drawMilliseconds(random, 150, 300, 700, 1500)
		}
	case "site-partition":
		dropPackets(allRouters&site, allRouters&^site)
	case "random-partition":
		dropPackets(allRouters&subset, allRouters&^subset)
	case "mesh-partition":
		dropPackets(allReflectors&subset, allReflectors&^subset)
	case "switch-sessions":
		dropPackets(oneSwitch, allReflectors)
	case "rack-sessions":
		dropPackets(rackSwitches, allReflectors)
	case "switch-uplink":
		dropPackets(oneSwitch, allRouters&^oneSwitch)
	case "tunnel":
		dropPackets(oneSwitch, allSwitches&subset&^oneSwitch)
	case "degradation":
		nodes := drawValue(random, oneSwitch, allRouters&site)
		dropPackets(nodes, allRouters&^nodes)
		faults[0].Loss, faults[0].Delay = drawValue(random, 0, 0.01, 0.04), drawMilliseconds(random, 1, 10, 25)
	default:
		requireSuccess(fmt.Errorf("--faults: unknown kind %q, expected none or any of %s,%s", template.Kind, allFaultKinds, extraFaultKinds))
	}
	return faults
}

// drawPacketDrop returns a fault that drops every packet between from and to, in one direction or in both.
func drawPacketDrop(random *rand.Rand, template Fault, from, to NodeSet) Fault {
	if random.Intn(2) == 0 {
		from, to = to, from
	}
	return Fault{template.Kind, actionImpair, "", from, to, random.Intn(5) < 2, 1, template.Start, template.End, 0, 0, ""}
}

func drawMilliseconds(random *rand.Rand, milliseconds ...int) time.Duration {
	return time.Duration(drawValue(random, milliseconds...)) * time.Millisecond
}

// injectFault applies and undoes fault, and replaces its planned times by the actual ones.
func (run *harness) injectFault(fault *Fault) {
	end := run.record.LoadStart + fault.End
	sleepUntil(run.record.LoadStart + fault.Start)
	fault.Start = getElapsed()
	defer func() { fault.End = getElapsed() }()
	if fault.Action == actionImpair {
		run.setFaultActive(fault, true)
		sleepUntil(end)
		run.setFaultActive(fault, false)
		// The fault ends with the arrival of its last delayed packet.
		time.Sleep(fault.Delay + fault.Jitter)
	} else if node := run.processes[fault.From.listNodes()[0]]; fault.Action == actionPause {
		node.sendSignal(syscall.SIGSTOP)
		sleepUntil(end)
		node.sendSignal(syscall.SIGCONT)
	} else {
		if node.killProcess(); fault.Disk == "old" || fault.Disk == "empty" {
			node.replaceDisk(fault.Disk)
		}
		sleepUntil(end)
		node.startProcess()
	}
}

func (run *harness) setFaultActive(fault *Fault, isActive bool) {
	run.lock.Lock()
	defer run.lock.Unlock()
	faults := slices.DeleteFunc(slices.Clone(*run.activeFaults.Load()), func(other *Fault) bool { return other == fault })
	if isActive {
		faults = append(faults, fault)
	}
	run.activeFaults.Store(&faults)
}
