// Command peerbench compares BGP EVPN route reflectors under the same workload.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/lab/peerbench"
)

const description = `Drive route reflectors through a load, moves and a storm with plain iBGP clients, and verify
every client's table. Reflectors run one at a time, alternately if --runs is above 1.

A REFLECTOR is evpn, frr, gobgp, bird2 or bird3 (with EVPN), which is started on a free port;
KIND=PROGRAM to give the program's path; or the loopback IP:PORT of one that is running. That one
must be in AS 65000 and accept reflector clients from 127.1.0.1 upward.`

type settings struct {
	options  peerbench.Options
	runCount int
	cpuList  string
	pid      int
	isJSON   bool
}

func main() {
	var chosen settings
	command := &cobra.Command{
		Use: "peerbench REFLECTOR...", Long: description, Example: "  peerbench --runs 3 evpn=bin/evpn frr gobgp",
		Args: cobra.MinimumNArgs(1), SilenceUsage: true,
		RunE: func(command *cobra.Command, specifications []string) error {
			return chosen.compareReflectors(command.Context(), specifications)
		},
	}
	flags := command.Flags()
	flags.IntVar(&chosen.options.ClientCount, "clients", 16, "number of clients")
	flags.IntVar(&chosen.options.RouteCount, "routes", 200_000, "number of type 2 routes in all")
	flags.IntVar(&chosen.options.TargetCount, "route-targets", 9000, "number of route targets")
	flags.IntVar(&chosen.options.MoveRate, "move-rate", 400, "moves per second")
	flags.DurationVar(&chosen.options.Duration, "duration", 5*time.Second, "length of the moves phase and of the storm")
	flags.DurationVar(&chosen.options.Timeout, "timeout", 300*time.Second, "timeout for correct tables after each phase")
	flags.Uint64Var(&chosen.options.Seed, "seed", 1, "seed of the first run; each further run adds 1")
	flags.IntVar(&chosen.runCount, "runs", 1, "runs per reflector")
	flags.StringVar(&chosen.cpuList, "reflector-cpus", "", "CPUs for a started reflector, such as 0-7")
	flags.IntVar(&chosen.pid, "pid", 0, "process ID of a running reflector, to report its CPU time and memory")
	flags.BoolVar(&chosen.isJSON, "json", false, "print JSON instead of a table")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func (chosen *settings) compareReflectors(ctx context.Context, specifications []string) error {
	err := chosen.options.Validate()
	if chosen.runCount < 1 {
		err = fmt.Errorf("--runs is %d, expected at least 1", chosen.runCount)
	}
	var results []peerbench.Result
	for index := 0; index < chosen.runCount*len(specifications) && err == nil && ctx.Err() == nil; index++ {
		options, specification := chosen.options, specifications[index%len(specifications)]
		options.Seed += uint64(index / len(specifications))
		fmt.Fprintf(os.Stderr, "running %s with seed %d\n", specification, options.Seed)
		results, err = chosen.appendResult(ctx, results, specification, options)
	}
	switch {
	case len(results) == 0:
	case chosen.isJSON:
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(results))
	default:
		err = errors.Join(err, peerbench.WriteTable(os.Stdout, results))
	}
	if slices.ContainsFunc(results, func(result peerbench.Result) bool { return result.Failure != "" }) {
		err = errors.Join(err, errors.New("a run did not end with correct tables"))
	}
	return err
}

func (chosen *settings) appendResult(ctx context.Context, results []peerbench.Result, specification string, options peerbench.Options) ([]peerbench.Result, error) {
	if address, err := netip.ParseAddrPort(specification); err == nil {
		if !address.Addr().Is4() || !address.Addr().IsLoopback() {
			return results, fmt.Errorf("reflector address %s is not in 127.0.0.0/8", address)
		}
		return append(results, peerbench.Run(ctx, &peerbench.Reflector{Name: specification, Address: address, PID: chosen.pid}, options)), nil
	}
	reflector, err := peerbench.StartReflector(specification, options.ClientCount, chosen.cpuList)
	if err != nil {
		return results, err
	}
	results = append(results, peerbench.Run(ctx, reflector, options))
	return results, reflector.Stop()
}
