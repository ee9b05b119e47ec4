package chaos

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/internal/lab/scenario"
)

func TestDrawnScenarioSurvivesSaving(t *testing.T) {
	for _, size := range []Size{
		{Switches: 4, Duration: time.Second}, {Switches: 5, Duration: 4 * time.Second}, {Switches: 50, Duration: 20 * time.Second}, {Switches: 1500, Duration: time.Minute},
		{Switches: 6, Duration: time.Second, HasRouting: true},
		{Switches: 4, Duration: time.Second, Focus: FocusAging}, {Switches: 50, Duration: 20 * time.Second, Focus: FocusAging}, {Switches: 4, Duration: time.Second, Focus: FocusRecovery},
		{Switches: 50, Duration: 20 * time.Second, Focus: FocusRecovery}, {Switches: 4, Duration: time.Second, Focus: FocusExtreme}, {Switches: 50, Duration: 20 * time.Second, Focus: FocusExtreme},
		{Switches: 4, Duration: time.Second, Focus: FocusLoss}, {Switches: 50, Duration: 20 * time.Second, Focus: FocusLoss}, {Switches: 4, Duration: time.Second, Focus: FocusSplit}, {Switches: 50, Duration: 20 * time.Second, Focus: FocusSplit},
		{Switches: 4, Duration: time.Second, Focus: FocusSaturation}, {Switches: 50, Duration: 20 * time.Second, Focus: FocusSaturation}, {Switches: 4, Duration: time.Second, Focus: FocusTimers},
		{Switches: 4, Duration: time.Second, Focus: FocusRegions}, {Switches: 50, Duration: 20 * time.Second, Focus: FocusRegions},
		{Switches: 4, Duration: time.Second, Focus: FocusDense}, {Switches: 50, Duration: 20 * time.Second, Focus: FocusDense}, {Switches: 4, Duration: time.Second, Focus: FocusLarge}, {Switches: 50, Duration: 20 * time.Second, Focus: FocusLarge},
	} {
		for seed := range uint64(50) {
			drawn, err := Draw(seed, size)
			if err != nil {
				t.Fatalf("Draw(%d, %v): %v", seed, size, err)
			}
			data, err := drawn.Marshal()
			if err != nil {
				t.Fatal(err)
			}
			parsed, err := scenario.Parse("chaos.yaml", data)
			if err != nil {
				t.Fatalf("seed %d, size %v: %v", seed, size, err)
			}
			if redrawn, _ := Draw(seed, size); !reflect.DeepEqual(parsed, redrawn) {
				t.Fatalf("seed %d, size %v: the saved scenario differs from a second draw:\n%s", seed, size, data)
			}
		}
	}
}

func TestDrawFaultsKeepsTheFabric(t *testing.T) {
	base, err := scenario.LoadFile("../../../scenarios/bilvane-soak.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(50) {
		drawn, err := DrawFaults(seed, *base, Size{Duration: base.Load.Duration})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if !reflect.DeepEqual(drawn.Topology, base.Topology) || drawn.Load != base.Load || len(drawn.Faults) <= len(base.Faults) {
			t.Fatalf("seed %d changed the topology or the load, or has only %d faults", seed, len(drawn.Faults))
		}
	}
	if _, err := DrawFaults(1, *base, Size{}); err == nil {
		t.Error("DrawFaults accepted a duration of 0")
	}
}

func TestDrawUsesEveryActionAndKey(t *testing.T) {
	var text strings.Builder
	for seed := range uint64(40) {
		drawn, err := Draw(seed, Size{Switches: 8, Duration: 10 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		data, err := drawn.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		text.Write(data)
	}
	for expected := range strings.SplitSeq("link_down,link_blackhole,kill,pause,partition,impair,clock_skew,drain,evacuate,slow_disk,full_disk,"+
		"role: switch,role: reflector,role: rack,role: link,role: any,site:,rack:,index:,df: true,count:,for:,repeat:,every:,"+
		"to_rack,to_switch,disk: keep,disk: old,disk: empty,disk: corrupt,from:,plane: control,plane: data,one_way:,"+
		"delay:,jitter:,loss:,reorder:,offset: -,import: all,large_racks:", ",") {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("no scenario contains %q", expected)
		}
	}
}

func TestDrawRejectsSmallSize(t *testing.T) {
	for _, size := range []Size{{Switches: MinSwitches - 1, Duration: MinDuration}, {Switches: MinSwitches}} {
		if _, err := Draw(1, size); err == nil {
			t.Errorf("Draw accepted %v", size)
		}
	}
}

func TestExtremeFocusReachesTheEndsOfRanges(t *testing.T) {
	var text strings.Builder
	for seed := range uint64(40) {
		drawn, err := Draw(seed, Size{Switches: 8, Duration: 10 * time.Second, Focus: FocusExtreme})
		if err != nil {
			t.Fatal(err)
		}
		data, err := drawn.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		text.Write(data)
	}
	for expected := range strings.SplitSeq("sites: 1;sites: 8;reflectors_per_site: 1;[1, 1];[4, 4];segments: 1;unmanaged_vms: 1;site_rtt: 150ms;racing_moves: 1", ";") {
		if !strings.Contains(text.String(), expected+"\n") {
			t.Errorf("no scenario contains %q", expected)
		}
	}
}

func TestDenseAndLargeFocusesCoverTheirRanges(t *testing.T) {
	var durations []time.Duration
	var vmCounts, rackSizes, moveRates []int
	faultCounts := map[Focus]int{}
	for seed := range uint64(300) {
		durations = append(durations, FocusDense.DrawDuration(seed, 0))
		for _, focus := range []Focus{"", FocusDense, FocusLarge} {
			drawn, err := Draw(seed, Size{Switches: 8, Duration: 10 * time.Second, Focus: focus})
			if err != nil {
				t.Fatal(err)
			}
			if faultCounts[focus] += len(drawn.Faults); focus == FocusLarge {
				vmCounts, rackSizes = append(vmCounts, drawn.Topology.VMs), append(rackSizes, drawn.Topology.LargeRacks.VMs)
				moveRates = append(moveRates, int(drawn.Load.MovesPerSecond))
			}
		}
	}
	if ratio := float64(faultCounts[FocusDense]) / float64(faultCounts[""]); ratio < 2.8 || ratio > 3.2 {
		t.Errorf("dense has %.2f times the default number of faults, expected 3", ratio)
	}
	if slices.Min(durations) != 6*time.Second || slices.Max(durations) != 40*time.Second {
		t.Errorf("dense lasts %v to %v, expected 6s to 40s", slices.Min(durations), slices.Max(durations))
	}
	if slices.Min(vmCounts)/1000 != 4 || slices.Max(vmCounts)/5000 != 9 || slices.Max(rackSizes) != 20_000 || slices.Max(moveRates) != 2_000 {
		t.Errorf("large has %d to %d VMs, racks of up to %d and up to %d moves/s", slices.Min(vmCounts), slices.Max(vmCounts), slices.Max(rackSizes), slices.Max(moveRates))
	}
}

func TestUnknownFocusIsRejected(t *testing.T) {
	var focus Focus
	if err := focus.Set("other"); err == nil || !strings.Contains(err.Error(), "[aging dense extreme fills large loss on_demand paths recovery regions saturation split timers]") {
		t.Errorf("got error %v, expected one that lists the names", err)
	}
}
