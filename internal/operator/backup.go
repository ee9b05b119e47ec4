package operator

import (
	"context"
	"fmt"
	"io"
	"time"
)

// minBackupIdleTimeout leaves a reflector time to finish a commit and to take the snapshot.
const minBackupIdleTimeout = 30 * time.Second

// CopyBackup writes an archive of the store of source to output. It takes any time while data keeps arriving.
func (f *Fabric) CopyBackup(ctx context.Context, source *Node, output io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watched := idleWatcher{output: output, timeout: max(f.Timeout, minBackupIdleTimeout)}
	watched.timer = time.AfterFunc(watched.timeout, func() { cancel(fmt.Errorf("no data for %v", watched.timeout)) })
	defer watched.timer.Stop()
	if err := source.Client.CopyBackup(ctx, watched); err != nil {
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
