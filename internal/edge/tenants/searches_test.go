package tenants

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

func TestSearchBudgetBoundsTheSwitchAndLeavesOtherTenantsAShare(t *testing.T) {
	const copyCount, duration, copiesPerSecond = 3000, 10 * time.Second, int(time.Second / searchCopyCost)
	for _, scannerCount := range []fabric.VNI{1, 100} {
		budget, admittedCopies, isOtherRefused := searchBudget{}, 0, false
		for now := fabric.Instant(0); now < fabric.Instant(duration); now = now.Add(time.Millisecond) {
			for vni := range scannerCount {
				if budget.take(now, searchScope{vni: vni}, copyCount) {
					admittedCopies += copyCount
				}
			}
			isOtherRefused = isOtherRefused || !budget.take(now, searchScope{network: 1}, 1)
		}
		expected := min(int(scannerCount), searchShareCount) * copiesPerSecond / searchShareCount * int((duration+searchBurstTime)/time.Second)
		if admittedCopies > expected+copyCount || admittedCopies < expected*9/10 || scannerCount == 1 && isOtherRefused {
			t.Errorf("%d tenants have sent %d copies, expected about %d; another tenant was refused: %t", scannerCount, admittedCopies, expected, isOtherRefused)
		}
	}
}
