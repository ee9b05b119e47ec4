// Command attach-latency measures the time from an attach through package client until its address is durable.
// It attaches managed VMs without devices, one at a time and then all at once, and detaches them again.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

func main() {
	socketPath, rack := flag.String("admin", "rack.sock", "admin socket of the rack process"), flag.Uint("rack", 1, "rack ID")
	vni, count := flag.Uint("vni", 100, "an otherwise unused tenant segment"), flag.Int("count", 1000, "VMs per phase")
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	rackProcess := client.NewUnix(*socketPath)
	vms, latencies := make([]api.VM, *count), make([]time.Duration, *count)
	attachVM := func(index int) {
		startedAt := time.Now()
		vm, err := rackProcess.AttachVM(ctx, api.VM{
			Rack: fabric.RackID(*rack), VNI: fabric.VNI(*vni), MAC: 2<<40 | rand.N[fabric.MAC](1<<40), IP: fabric.IPv4(10<<24 + 1 + index), IsManaged: true,
		})
		if err == nil {
			_, err = rackProcess.WaitUntilDurable(ctx, vm.GetName())
		}
		exitOnError(err)
		vms[index], latencies[index] = vm, time.Since(startedAt)
	}
	for _, phase := range []string{"sequential", "concurrent"} {
		var group sync.WaitGroup
		startedAt := time.Now()
		for index := range vms {
			if group.Go(func() { attachVM(index) }); phase == "sequential" {
				group.Wait()
			}
		}
		group.Wait()
		slices.Sort(latencies)
		fmt.Printf("%s: p50 %v, p99 %v, all %v\n", phase, latencies[*count/2], latencies[*count*99/100], time.Since(startedAt))
		for _, vm := range vms {
			_, err := rackProcess.DetachVM(ctx, api.DetachRequest{VMName: vm.GetName()})
			exitOnError(err)
		}
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatalf("%v (code %q)", err, api.GetErrorCode(err))
	}
}
