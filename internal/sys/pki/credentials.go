package pki

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/core/node"
)

// Credentials holds the TLS settings of two files, and follows their replacement. It runs no timer:
// its users call Reload when they need the settings. It is safe for concurrent use.
type Credentials struct {
	paths   [2]string
	load    func() (*tls.Config, error)
	logger  *slog.Logger
	current atomic.Pointer[loadedFiles]
	// reloading is held while the files are read.
	reloading sync.Mutex
	// mutex guards next, the reload that has not started yet. Its callers share it, so a disk that hangs blocks two goroutines.
	mutex sync.Mutex
	next  *reload
}

// reloadTimeout bounds how long a connection waits for the disk.
const reloadTimeout = time.Second

type reload struct {
	done     chan struct{}
	deadline time.Time
}

// loadedFiles is immutable.
type loadedFiles struct {
	config *tls.Config
	// infos describes the files from which config was loaded.
	infos              [2]os.FileInfo
	authorityExpiresAt time.Time
	reloadError        string
}

func newLoadedFiles(config *tls.Config, infos [2]os.FileInfo) *loadedFiles {
	loaded := &loadedFiles{config: config, infos: infos}
	// load has verified the certificate. If it has expired since, there is no chain, and the time stays zero.
	chains, _ := verifyChain(config.Certificates[0], config.RootCAs, "", x509.ExtKeyUsageAny)
	for _, chain := range chains {
		first := slices.MinFunc(chain[min(1, len(chain)-1):], func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) })
		if expiresAt := first.NotAfter; expiresAt.After(loaded.authorityExpiresAt) {
			loaded.authorityExpiresAt = expiresAt
		}
	}
	return loaded
}

// OpenNodeCredentials is LoadConfig with reloading.
func OpenNodeCredentials(authorityPath, certificatePath string, self node.Identity, logger *slog.Logger) (*Credentials, error) {
	return openCredentials(authorityPath, certificatePath, logger, func() (*tls.Config, error) {
		return LoadConfig(authorityPath, certificatePath, self)
	})
}

// OpenUserCredentials loads the certificate of an operator or a reader, and the ca.crt in its directory.
func OpenUserCredentials(certificatePath string) (*Credentials, error) {
	authorityPath := filepath.Join(filepath.Dir(certificatePath), certificateFileName)
	return openCredentials(authorityPath, certificatePath, slog.New(slog.DiscardHandler), func() (*tls.Config, error) {
		return loadUserConfig(authorityPath, certificatePath)
	})
}

func openCredentials(authorityPath, certificatePath string, logger *slog.Logger, load func() (*tls.Config, error)) (*Credentials, error) {
	credentials := &Credentials{paths: [2]string{authorityPath, certificatePath}, load: load, logger: logger}
	infos := credentials.statFiles()
	config, err := load()
	if err != nil {
		return nil, err
	}
	credentials.current.Store(newLoadedFiles(config, infos))
	return credentials, nil
}

// statFiles returns nil for a file that is missing, which load then reports.
func (credentials *Credentials) statFiles() (infos [2]os.FileInfo) {
	for index, path := range credentials.paths {
		infos[index], _ = os.Stat(path)
	}
	return infos
}

func isUnchanged(before, after os.FileInfo) bool {
	return before != nil && after != nil && os.SameFile(before, after) && before.ModTime().Equal(after.ModTime()) && before.Size() == after.Size()
}

// Reload loads the files if they have changed, and returns the settings, which the caller must not modify.
// Files that are invalid or half written leave the earlier settings in use, and so does a disk that hangs.
func (credentials *Credentials) Reload() *tls.Config {
	// A reload in progress may have read the files before this call, so only the next one counts.
	credentials.mutex.Lock()
	if credentials.next == nil {
		credentials.next = &reload{done: make(chan struct{}), deadline: time.Now().Add(reloadTimeout)}
		go credentials.runNextReload()
	}
	next := credentials.next
	credentials.mutex.Unlock()
	select {
	case <-next.done:
	case <-time.After(time.Until(next.deadline)):
	}
	return credentials.GetConfig()
}

// GetConfig returns the result of the last reload, without waiting for the disk.
func (credentials *Credentials) GetConfig() *tls.Config { return credentials.current.Load().config }

func (credentials *Credentials) runNextReload() {
	credentials.reloading.Lock()
	defer credentials.reloading.Unlock()
	credentials.mutex.Lock()
	started := credentials.next
	credentials.next = nil
	credentials.mutex.Unlock()
	defer close(started.done)
	previous, infos := credentials.current.Load(), credentials.statFiles()
	if previous.reloadError == "" && isUnchanged(previous.infos[0], infos[0]) && isUnchanged(previous.infos[1], infos[1]) {
		return
	}
	switch config, err := credentials.load(); {
	case err == nil:
		credentials.current.Store(newLoadedFiles(config, infos))
		credentials.logger.Info("certificate reloaded", "expires_at", config.Certificates[0].Leaf.NotAfter)
	case err.Error() != previous.reloadError:
		credentials.current.Store(&loadedFiles{config: previous.config, authorityExpiresAt: previous.authorityExpiresAt, reloadError: err.Error()})
		credentials.logger.Warn("certificate not reloaded; the earlier one stays in use", "error", err)
	}
}

// GetStatus calls Reload, and describes the result.
func (credentials *Credentials) GetStatus() api.CertificateStatus {
	credentials.Reload()
	loaded := credentials.current.Load()
	return api.CertificateStatus{ExpiresAt: loaded.config.Certificates[0].Leaf.NotAfter, AuthorityExpiresAt: loaded.authorityExpiresAt, ReloadError: loaded.reloadError}
}
