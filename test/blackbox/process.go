package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// namespace is a thread in a private network namespace. Its children die with the harness.
type namespace chan func()

func createNamespace() namespace {
	tasks := make(namespace)
	go func() {
		runtime.LockOSThread()
		requireSuccess(syscall.Unshare(syscall.CLONE_NEWNET))
		for task := range tasks {
			task()
		}
	}()
	tasks.runTask(func() {
		requireSuccess(os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0))
	})
	return tasks
}

func (tasks namespace) runTask(task func()) {
	done := make(chan struct{})
	tasks <- func() { task(); close(done) }
	<-done
}

func (tasks namespace) runIPCommands(script string) {
	tasks.runTask(func() {
		command := exec.Command("ip", "-batch", "-")
		command.Stdin, command.Stderr = strings.NewReader(script), os.Stderr
		requireSuccess(command.Run())
	})
}

// process is one node of the product.
type process struct {
	namespace                     namespace
	binary, subcommand, directory string
	command                       *exec.Cmd
	client                        http.Client
	isKilled                      atomic.Bool
	hasClockOffset                bool
}

func createProcess(record *Record, node int) *process {
	subcommand, configuration := renderConfiguration(record, node)
	directory := filepath.Join(record.Options.OutputDirectory, fmt.Sprint(subcommand, node))
	requireSuccess(os.Mkdir(directory, 0o755))
	requireSuccess(os.WriteFile(filepath.Join(directory, "node.yaml"), []byte(configuration), 0o644))
	transport := &http.Transport{MaxIdleConnsPerHost: 16, DialContext: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", filepath.Join(directory, "admin.sock"))
	}}
	return &process{createNamespace(), record.Options.Binary, subcommand, directory, nil, http.Client{Transport: transport, Timeout: 30 * time.Second}, atomic.Bool{}, record.Options.HasClockOffsets}
}

func (node *process) getPath(name string) string { return filepath.Join(node.directory, name) }

func (node *process) startProcess() {
	log := requireValue(os.OpenFile(node.getPath("log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer log.Close()
	node.command = exec.Command(node.binary, node.subcommand, "--config", node.getPath("node.yaml"))
	if node.hasClockOffset {
		node.command = exec.Command("unshare", append([]string{"--time", fmt.Sprintf("--monotonic=%d", drawClockOffset())}, node.command.Args...)...)
	}
	node.command.Stderr, node.command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	node.namespace.runTask(func() { requireSuccess(node.command.Start()) })
	node.isKilled.Store(false)
}

func (node *process) sendSignal(signal syscall.Signal) {
	requireSuccess(node.command.Process.Signal(signal))
}

// killProcess ends the run with an error if the process had already exited.
func (node *process) killProcess() {
	node.isKilled.Store(true)
	node.sendSignal(syscall.SIGKILL)
	if err := node.command.Wait(); node.command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		requireSuccess(fmt.Errorf("%s exited before SIGKILL: %w", node.directory, err))
	}
}

// copyDisk stores a crash-consistent copy of a reflector's data directory, for replaceDisk.
func (node *process) copyDisk() {
	node.sendSignal(syscall.SIGSTOP)
	time.Sleep(5 * time.Millisecond)
	requireSuccess(os.CopyFS(node.getPath("old"), os.DirFS(node.getPath("data"))))
	node.sendSignal(syscall.SIGCONT)
}

// replaceDisk installs the "old" or an "empty" data directory. The replaced one becomes the next old one.
func (node *process) replaceDisk(disk string) {
	requireSuccess(os.Rename(node.getPath("data"), node.getPath("replaced")))
	if disk == "old" {
		requireSuccess(os.Rename(node.getPath("old"), node.getPath("data")))
	}
	requireSuccess(os.RemoveAll(node.getPath("old")))
	requireSuccess(os.Rename(node.getPath("replaced"), node.getPath("old")))
}

var errRefused, errStorageFailed = errors.New("the request was refused"), errors.New("the store has failed")

type object = map[string]any

func (node *process) callAdmin(path string, request object, response any) error {
	reply, err := node.client.Post("http://localhost/v1/"+path, "application/json", bytes.NewReader(requireValue(json.Marshal(request))))
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if reply.Header.Get("Evpn-Error-Code") == "storage_failed" {
		err = errStorageFailed
	} else if reply.StatusCode == http.StatusUnprocessableEntity {
		err = errRefused
	}
	if err != nil || reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s %v: status %d, body %q, error %w", node.directory, path, request, reply.StatusCode, body, err)
	}
	return json.Unmarshal(body, response)
}

// issueCertificates writes the authority and the nodes' certificates to the directory pki of the output.
func issueCertificates(options Options) {
	command := exec.Command(options.Binary, "cert", "--dir", filepath.Join(options.OutputDirectory, "pki"))
	for _, node := range allRouters.listNodes() {
		command.Args = append(command.Args, "--"+getRoleName(node), formatNodeIP(node))
	}
	for node := firstRack; options.HasSealing && node < nodeCount; node++ {
		command.Args = append(command.Args, "--rack-process", formatNodeIP(node))
	}
	command.Stderr = os.Stderr
	requireSuccess(command.Run())
}

// drawClockOffset returns the seconds to add to CLOCK_MONOTONIC, so that it reads just above 0, or just below 2^31 or 2^32 ms.
func drawClockOffset() int64 {
	const clockMonotonic = 1
	var now syscall.Timespec
	if _, _, errno := syscall.Syscall(syscall.SYS_CLOCK_GETTIME, clockMonotonic, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		requireSuccess(os.NewSyscallError("clock_gettime", errno))
	}
	return []int64{2, 1<<31/1000 - rand.Int63n(20), 1<<32/1000 - rand.Int63n(20)}[rand.Intn(3)] - now.Sec
}
