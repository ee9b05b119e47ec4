package peerbench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	reflectorRouterID = "10.0.0.1"
	bgpdPath          = "/usr/lib/frr/bgpd"
)

// Reflector is a reflector under test. One that is already running needs only the exported fields.
type Reflector struct {
	Name    string
	Address netip.AddrPort
	// PID is the process whose CPU time and memory are reported, or zero.
	PID int

	// holdSeconds is what the clients offer.
	holdSeconds uint16
	command     *exec.Cmd
	// exited is closed when command has ended.
	exited    chan struct{}
	directory string
}

// launcher knows how to run one implementation.
type launcher struct {
	defaultProgram string
	// configure returns the contents of the file "config" in directory, and the arguments.
	configure func(directory string, address netip.AddrPort, clientCount int) (config string, arguments []string)
	// holdSeconds is zero or goBGPHoldSeconds, because the clients send no keepalives.
	holdSeconds uint16
}

// goBGPHoldSeconds outlasts any run. GoBGP 3.10 takes a hold time of zero as the timeout of its writes.
const goBGPHoldSeconds = math.MaxUint16

var launchers = map[string]launcher{
	"evpn":  {"evpn", configureEVPN, 0},
	"frr":   {bgpdPath, configureFRR, 0},
	"gobgp": {"gobgpd", configureGoBGP, goBGPHoldSeconds},
	"bird2": {"bird", configureBIRD2, 0},
	"bird3": {"bird", configureBIRD3, 0},
}

// StartReflector starts "KIND" or "KIND=PROGRAM" on a free loopback port. KIND is evpn, frr, gobgp,
// bird2 or bird3. cpuList, unless empty, confines it as taskset does.
func StartReflector(specification string, clientCount int, cpuList string) (*Reflector, error) {
	kind, program, _ := strings.Cut(specification, "=")
	starter, isKnown := launchers[kind]
	if !isKnown {
		return nil, fmt.Errorf("reflector kind is %q, expected evpn, frr, gobgp, bird2 or bird3", kind)
	}
	program, err := exec.LookPath(cmp.Or(program, starter.defaultProgram))
	if err != nil {
		return nil, fmt.Errorf("find the %s program (give its path as %s=PATH): %w", kind, kind, err)
	}
	reflector := &Reflector{Name: specification, holdSeconds: starter.holdSeconds, exited: make(chan struct{})}
	if reflector.Address, err = findFreeAddress(); err != nil {
		return nil, err
	}
	if reflector.directory, err = os.MkdirTemp("", "peerbench"); err != nil {
		return nil, err
	}
	config, arguments := starter.configure(reflector.directory, reflector.Address, clientCount)
	if cpuList != "" {
		program, arguments = "taskset", append([]string{"--cpu-list", cpuList, program}, arguments...)
	}
	if err := reflector.startProcess(config, program, arguments); err != nil {
		return nil, errors.Join(fmt.Errorf("start %s: %w", program, err), os.RemoveAll(reflector.directory))
	}
	return reflector, nil
}

func (reflector *Reflector) startProcess(config, program string, arguments []string) error {
	if err := os.WriteFile(filepath.Join(reflector.directory, "config"), []byte(config), 0o600); err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(reflector.directory, "log"))
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(program, arguments...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	reflector.command, reflector.PID = command, command.Process.Pid
	go func() {
		_ = command.Wait() // describeExit reports the status.
		close(reflector.exited)
	}()
	return nil
}

// Stop ends a reflector that StartReflector returned, and removes its files.
func (reflector *Reflector) Stop() error {
	const exitTimeout = 2 * time.Second
	_ = reflector.command.Process.Signal(syscall.SIGTERM) // It fails if the process has exited.
	select {
	case <-reflector.exited:
	case <-time.After(exitTimeout):
		_ = reflector.command.Process.Kill()
		<-reflector.exited
	}
	return os.RemoveAll(reflector.directory)
}

// describeExit returns the status and the end of the log if the process has exited.
func (reflector *Reflector) describeExit() string {
	const maxLogLength = 1000
	select {
	case <-reflector.exited:
		log, _ := os.ReadFile(filepath.Join(reflector.directory, "log"))
		return fmt.Sprintf("; the reflector ended with %s: %s", reflector.command.ProcessState, log[max(0, len(log)-maxLogLength):])
	default:
		return ""
	}
}

type usage struct {
	cpuTime time.Duration
	peakRSS uint64
}

// readUsage returns zero if the process is unknown or has exited.
func (reflector *Reflector) readUsage() usage {
	process, err := procfs.NewProc(reflector.PID)
	if err != nil {
		return usage{}
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	if statErr != nil || statusErr != nil {
		return usage{}
	}
	return usage{cpuTime: time.Duration(stat.CPUTime() * float64(time.Second)), peakRSS: status.VmHWM}
}

func findFreeAddress() (netip.AddrPort, error) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("find a free port: %w", err)
	}
	defer listener.Close()
	return netip.ParseAddrPort(listener.Addr().String())
}

// formatNeighbors repeats format with each client's address as its only argument.
func formatNeighbors(format string, clientCount int) string {
	var text strings.Builder
	for index := range clientCount {
		fmt.Fprintf(&text, format, getSourceAddress(index))
	}
	return text.String()
}

func configureEVPN(directory string, address netip.AddrPort, _ int) (string, []string) {
	return "", []string{
		"reflector", "--listen", address.String(), "--allow", "127.0.0.0/8", "--router-id", reflectorRouterID,
		"--asn", strconv.Itoa(asn), "--data-dir", filepath.Join(directory, "data"), "--admin", filepath.Join(directory, "admin"),
	}
}

func configureFRR(directory string, address netip.AddrPort, clientCount int) (string, []string) {
	config := fmt.Sprintf(`router bgp %[1]d
 bgp router-id %[2]s
 no bgp default ipv4-unicast
 bgp graceful-restart
 neighbor clients peer-group
 neighbor clients remote-as %[1]d
 neighbor clients passive
%[3]s address-family l2vpn evpn
  neighbor clients activate
  neighbor clients route-reflector-client
 exit-address-family
`, asn, reflectorRouterID, formatNeighbors(" neighbor %s peer-group clients\n", clientCount))
	return config, listFRRArguments(directory, address.Addr().String(), address.Port())
}

// listFRRArguments runs bgpd alone and unprivileged. Port zero disables its listener.
func listFRRArguments(directory, listenIP string, port uint16) []string {
	return []string{
		"--no_zebra", "--no_kernel", "--skip_runas", "--listenon", listenIP, "--bgp_port", strconv.Itoa(int(port)),
		"--vty_port", "0", "--vty_socket", directory, "--pid_file", filepath.Join(directory, "pid"),
		"--config_file", filepath.Join(directory, "config"), "--log", "stdout",
	}
}

func configureGoBGP(directory string, address netip.AddrPort, clientCount int) (string, []string) {
	config := fmt.Sprintf("global:\n  config: {as: %d, router-id: %s, port: %d, local-address-list: [%s]}\nneighbors:\n",
		asn, reflectorRouterID, address.Port(), address.Addr())
	config += formatNeighbors(`  - config: {neighbor-address: %s, peer-as: `+strconv.Itoa(asn)+`}
    timers: {config: {hold-time: `+strconv.Itoa(goBGPHoldSeconds)+`}}
    transport: {config: {passive-mode: true}}
    route-reflector: {config: {route-reflector-client: true, route-reflector-cluster-id: `+reflectorRouterID+`}}
    graceful-restart: {config: {enabled: true, restart-time: 120}}
    afi-safis: [{config: {afi-safi-name: l2vpn-evpn}, mp-graceful-restart: {config: {enabled: true}}}]
`, clientCount)
	return config, listGoBGPArguments(directory)
}

// listGoBGPArguments moves the API to a Unix socket, and the metrics listener to a free loopback port.
func listGoBGPArguments(directory string) []string {
	return []string{
		"--config-type", "yaml", "--config-file", filepath.Join(directory, "config"), "--log-level", "warn",
		"--api-hosts", "unix://" + filepath.Join(directory, "api"), "--pprof-disable", "--pprof-host", "127.0.0.1:0",
	}
}

func configureBIRD2(directory string, address netip.AddrPort, clientCount int) (string, []string) {
	config := fmt.Sprintf(`log stderr { warning, error, fatal };
router id %s;
evpn table reflected;
protocol device {}
template bgp clients {
  local %s port %d as %d;
  strict bind; passive; rr client; graceful restart on;
  evpn { import all; export all; };
}
`, reflectorRouterID, address.Addr(), address.Port(), asn)
	config += formatNeighbors("protocol bgp from clients { neighbor %s internal; }\n", clientCount)
	return config, []string{"-f", "-c", filepath.Join(directory, "config"), "-s", filepath.Join(directory, "control")}
}

// configureBIRD3 allows as many threads as the driver of this module has writers.
func configureBIRD3(directory string, address netip.AddrPort, clientCount int) (string, []string) {
	config, arguments := configureBIRD2(directory, address, clientCount)
	return "thread group worker { threads 8; default; };\n" + config, arguments
}
