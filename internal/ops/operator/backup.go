package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

// minBackupIdleTimeout leaves a reflector time to finish a commit and to take the snapshot.
const minBackupIdleTimeout = 30 * time.Second

// ListBackupSources returns the serving reflectors, ordered by address count, highest first.
func (f *Fabric) ListBackupSources(ctx context.Context) (sources []*Node, err error) {
	reflectors, statuses := f.ListNodes(api.RoleReflector), map[*Node]api.Status{}
	answers, _ := AskNodes(ctx, f, reflectors, (*client.Client).GetStatus)
	for index, answer := range answers {
		if answer.Result.IsServing {
			sources, statuses[reflectors[index]] = append(sources, reflectors[index]), answer.Result
		}
	}
	if len(sources) == 0 {
		return nil, errors.Join(errNoServingReflector, DescribeUnanswered(answers))
	}
	slices.SortStableFunc(sources, func(left, right *Node) int {
		return cmp.Compare(statuses[right].AddressCount, statuses[left].AddressCount)
	})
	return sources, nil
}

// CopyBackup writes an archive of the store of source to output. It takes any time while data keeps arriving.
func (f *Fabric) CopyBackup(ctx context.Context, source *Node, request api.BackupRequest, output io.Writer) error {
	for _, process := range f.ListNodes(api.RoleRack) {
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
