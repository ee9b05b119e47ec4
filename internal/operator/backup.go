package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"bilvane.example/evpn/internal/admin"
)

// minBackupIdleTimeout leaves a reflector time to finish a commit and to take the snapshot.
const minBackupIdleTimeout = 30 * time.Second

// ListBackupSources returns the serving reflectors, ordered by feature level and then by address count, highest first.
func (f *Fabric) ListBackupSources(ctx context.Context) (sources []*Node, err error) {
	reflectors, statuses := f.ListNodes(admin.RoleReflector), map[*Node]admin.Status{}
	answers, _ := AskNodes(ctx, f, reflectors, (*admin.Client).GetStatus)
	for index, answer := range answers {
		if answer.Result.IsServing {
			sources, statuses[reflectors[index]] = append(sources, reflectors[index]), answer.Result
		}
	}
	if len(sources) == 0 {
		return nil, errors.Join(errNoServingReflector, DescribeUnanswered(answers))
	}
	slices.SortStableFunc(sources, func(left, right *Node) int {
		return cmp.Or(cmp.Compare(statuses[right].FeatureLevel, statuses[left].FeatureLevel), cmp.Compare(statuses[right].AddressCount, statuses[left].AddressCount))
	})
	return sources, nil
}

// checkBackupSource refuses a source of the previous release, which does not check that its store is complete, if an
// upgraded reflector answers or a peer refuses source.
func (f *Fabric) checkBackupSource(ctx context.Context, source *Node) error {
	status, err := AskNode(ctx, f.withTimeout(max(f.Timeout, minBackupIdleTimeout)), source, (*admin.Client).GetStatus)
	if err != nil || status.FeatureLevel >= admin.FeatureLevel {
		return err
	}
	answers, _ := AskNodes(ctx, f, f.ListNodes(admin.RoleReflector, admin.RoleSwitch), (*admin.Client).GetStatus)
	if isRefusedAsOutdated(source, answers) || slices.ContainsFunc(answers, func(answer Answer[admin.Status]) bool {
		return answer.Result.Role == admin.RoleReflector && answer.Result.FeatureLevel >= admin.FeatureLevel
	}) {
		return fmt.Errorf("%s runs an older release than its peers, so its store may lack addresses; --force copies it anyway", source.Name)
	}
	return nil
}

// CopyBackup writes an archive of the store of source to output. It takes any time while data keeps arriving.
func (f *Fabric) CopyBackup(ctx context.Context, source *Node, request admin.BackupRequest, output io.Writer) error {
	if !request.IsForced {
		if err := f.checkBackupSource(ctx, source); err != nil {
			return err
		}
	}
	for _, process := range f.ListNodes(admin.RoleRack) {
		request.Racks = append(request.Racks, process.Racks...)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watched := idleWatcher{output: output, timeout: max(f.Timeout, minBackupIdleTimeout)}
	watched.timer = time.AfterFunc(watched.timeout, func() { cancel(fmt.Errorf("no data for %v", watched.timeout)) })
	defer watched.timer.Stop()
	if err := source.Client.CopyBackup(ctx, request, watched); err != nil {
		return fmt.Errorf("%s: %w", source.Name, err)
	}
	return nil
}

// idleWatcher restarts timer at each write.
type idleWatcher struct {
	output  io.Writer
	timeout time.Duration
	timer   *time.Timer
}

func (watcher idleWatcher) Write(data []byte) (int, error) {
	watcher.timer.Reset(watcher.timeout)
	return watcher.output.Write(data)
}
