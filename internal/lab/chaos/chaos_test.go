package chaos

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/internal/lab/scenario"
)

func TestDrawnScenarioSurvivesSaving(t *testing.T) {
	for _, size := range []Size{{4, time.Second}, {5, 4 * time.Second}, {50, 20 * time.Second}, {1500, time.Minute}} {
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

func TestDrawUsesEveryActionAndKey(t *testing.T) {
	var text strings.Builder
	for seed := range uint64(40) {
		drawn, err := Draw(seed, Size{8, 10 * time.Second})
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
	for _, size := range []Size{{MinSwitches - 1, MinDuration}, {MinSwitches, 0}} {
		if _, err := Draw(1, size); err == nil {
			t.Errorf("Draw accepted %v", size)
		}
	}
}
