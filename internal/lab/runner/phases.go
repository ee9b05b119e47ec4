package runner

import (
	"os"
	"strconv"
	"strings"
	"time"

	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/scenario"
)

// phaseTimer measures one phase on this host.
type phaseTimer struct {
	history.Phase
	startedAt time.Time
	readUsage func() history.MachineUsage
}

func startPhaseTimer(name string, readUsage func() history.MachineUsage) *phaseTimer {
	timer := &phaseTimer{Phase: history.Phase{Name: name}, startedAt: time.Now(), readUsage: readUsage}
	timer.Usage.Add(readUsage(), -1)
	return timer
}

func (timer *phaseTimer) getSeconds() float64 {
	return roundFigure(time.Since(timer.startedAt).Seconds())
}

func (timer *phaseTimer) finishNode(name string) {
	timer.NodeSeconds, timer.LastNode = append(timer.NodeSeconds, timer.getSeconds()), name
}

// finishHost ends this host's work. The time after it is the wait for the other hosts.
func (timer *phaseTimer) finishHost() {
	timer.Seconds = timer.getSeconds()
	timer.Usage.Add(timer.readUsage(), 1)
}

func (instance *lab) startPhase(name string) *phaseTimer {
	return startPhaseTimer(name, instance.readNodeUsage)
}

// recordPhase follows finishHost.
func (instance *lab) recordPhase(timer *phaseTimer) {
	timer.WaitSeconds = roundFigure(timer.getSeconds() - timer.Seconds)
	instance.phases = append(instance.phases, timer.Phase)
}

// readNodeUsage is readMachineUsage with the CPU time of each node's current process.
func (instance *lab) readNodeUsage() history.MachineUsage {
	total := readMachineUsage()
	byRole := map[scenario.Role]*float64{scenario.RoleSwitch: &total.Switch, scenario.RoleReflector: &total.Reflector, scenario.RoleRack: &total.Rack}
	for id := range instance.members {
		if child := instance.members[id].current.Load(); child != nil {
			current, _ := readUsage(child)
			*byRole[instance.Topology.Nodes[id].Role] += current.cpuTime.Seconds() + time.Duration(instance.members[id].earlierCPUTime.Load()).Seconds()
		}
	}
	return total
}

// readMachineUsage returns the totals since the boot. A counter that cannot be read is zero.
func readMachineUsage() (total history.MachineUsage) {
	// The columns are those of proc_stat(5), and of proc_net(5) after the colon.
	const user, nice, system, idle, ioWait, interrupt, softInterrupt, steal, sentBytes = 0, 1, 2, 3, 4, 5, 6, 7, 8
	if ticks := readRows("/proc/stat")["cpu"]; len(ticks) > steal {
		unit := clockTick.Seconds()
		total.User, total.Kernel, total.Interrupts = unit*(ticks[user]+ticks[nice]), unit*ticks[system], unit*(ticks[interrupt]+ticks[softInterrupt])
		total.DiskWait, total.Stolen, total.Idle = unit*ticks[ioWait], unit*ticks[steal], unit*ticks[idle]
	}
	for name, counters := range readRows("/proc/net/dev") {
		if name != "lo" && len(counters) > sentBytes {
			total.Sent = max(total.Sent, counters[sentBytes]/mebibyte)
		}
	}
	if kibibytes := readRows("/proc/vmstat")["pgpgout"]; len(kibibytes) > 0 {
		total.Written = kibibytes[0] / 1024
	}
	return total
}

// readRows returns the numbers of each line of a file by the line's first word.
func readRows(path string) map[string][]float64 {
	data, _ := os.ReadFile(path)
	rows := map[string][]float64{}
	for line := range strings.Lines(string(data)) {
		fields := strings.Fields(strings.Replace(line, ":", " ", 1))
		for index := 1; index < len(fields); index++ {
			number, _ := strconv.ParseFloat(fields[index], 64)
			rows[fields[0]] = append(rows[fields[0]], number)
		}
	}
	return rows
}
