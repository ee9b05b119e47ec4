//go:build ignore

// Command mover migrates managed VMs between the racks of an inventory through the admin API. One second
// after each move it asks every switch for the address, and prints each that has another location.
// At SIGTERM it checks every VM on every switch and reflector.
//
//	mover INVENTORY CERTIFICATE MOVES_PER_SECOND
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/ops/deploy"
	"bilvane.example/evpn/internal/ops/operator"
	"bilvane.example/evpn/internal/sys/pki"
)

const vmCount = 500

var (
	nodes                                  atomic.Pointer[operator.Fabric]
	moveCount, checkCount, unansweredCount atomic.Int64
)

func report(kind string, values ...any) {
	fmt.Println(append([]any{kind, time.Now().UnixMilli()}, values...)...)
}

// followInventory picks up retired and added nodes.
func followInventory(credentials *pki.Credentials) {
	for previous := time.Unix(0, 0); ; time.Sleep(200 * time.Millisecond) {
		if info, err := os.Stat(os.Args[1]); err == nil && !info.ModTime().Equal(previous) {
			if inventory, err := deploy.LoadInventory(os.Args[1]); err == nil {
				opened := operator.OpenInventory(inventory, credentials, operator.Timeouts{Timeout: time.Second})
				for _, member := range opened.Nodes {
					member.Client.KeepConnections()
				}
				previous = info.ModTime()
				nodes.Store(opened)
			}
		}
	}
}

// selectRack returns a rack whose process is serving, and that process.
func selectRack(ctx context.Context) (fabric.RackID, *operator.Node) {
	for {
		hosts := nodes.Load().ListNodes(admin.RoleRack)
		host := hosts[rand.N(len(hosts))]
		if status, err := operator.AskNode(ctx, nodes.Load(), host, (*admin.Client).GetStatus); err == nil && status.IsServing {
			return host.Racks[rand.N(len(host.Racks))], host
		}
	}
}

// moveVM returns the VM at its new rack. A VM whose process does not answer stays, unless that has been retired.
func moveVM(ctx context.Context, vm admin.VM) (admin.VM, bool) {
	if hosts := nodes.Load().ListRackProcesses(vm.Rack); len(hosts) > 0 {
		request := admin.DetachRequest{VMName: vm.GetName(), IsMigration: true}
		if _, err := operator.AskNode(ctx, nodes.Load(), hosts[0], admin.DetachVM.Bind(request)); admin.IsRefusal(err) {
			report("missing", vm.MAC, vm.Rack, err)
		} else if err != nil {
			return vm, false
		}
	}
	for {
		rack, host := selectRack(ctx)
		vm.Rack, vm.Sequence = rack, fabric.Sequence(time.Now().UnixNano())
		_, err := operator.AskNode(ctx, nodes.Load(), host, admin.AttachVM.Bind(vm))
		if err == nil {
			vm.IsMigration = true
			return vm, true
		}
		report("attach_failed", vm.MAC, err)
	}
}

func checkVM(ctx context.Context, kind string, vm admin.VM, roles ...admin.Role) {
	targets := nodes.Load().ListNodes(roles...)
	answers, _ := operator.AskNodes(ctx, nodes.Load(), targets, admin.GetAddress.Bind(fabric.Key{VNI: vm.VNI, MAC: vm.MAC}))
	for index, answer := range answers {
		if answer.Error != "" {
			unansweredCount.Add(1)
		} else if checkCount.Add(1); answer.Result == nil || answer.Result.Location() != vm.Rack {
			status, _ := operator.AskNode(ctx, nodes.Load(), targets[index], (*admin.Client).GetStatus)
			report(kind, answer.Node, vm.MAC, vm.Rack, "has_record", answer.Result != nil, "uptime", status.UptimeSeconds, "serving", status.IsServing)
		}
	}
}

func main() {
	credentials, err := pki.OpenUserCredentials(os.Args[2])
	rate, _ := strconv.Atoi(os.Args[3])
	if err != nil || rate <= 0 {
		log.Fatal("usage: mover INVENTORY CERTIFICATE MOVES_PER_SECOND: ", err)
	}
	go followInventory(credentials)
	for nodes.Load() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	running, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	ctx, idle := context.Background(), make(chan admin.VM, vmCount)
	for index := range vmCount {
		idle <- admin.VM{VNI: 100, MAC: 0x0200_0200_0000 + fabric.MAC(index), IP: 10<<24 | 2<<16 + fabric.IPv4(index+1), IsManaged: true}
	}
	var moves sync.WaitGroup
	for ticker := time.Tick(time.Second / time.Duration(rate)); running.Err() == nil; <-ticker {
		vm := <-idle
		moves.Go(func() {
			vm, isMoved := moveVM(ctx, vm)
			if isMoved {
				moveCount.Add(1)
				time.Sleep(time.Second)
				checkVM(ctx, "late", vm, admin.RoleSwitch)
			}
			idle <- vm
		})
	}
	moves.Wait()
	for range vmCount {
		checkVM(ctx, "mismatch", <-idle, admin.RoleSwitch, admin.RoleReflector)
	}
	report("total", "moves", moveCount.Load(), "checks", checkCount.Load(), "unanswered", unansweredCount.Load())
}
