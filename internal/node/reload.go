package node

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/node/credentials"
)

// serveReloads reports readiness, and calls reload for each request until ctx ends.
// reload returns the new credentials, and must change nothing if it fails. It also applies the changes of rosters.
func (o *Options) serveReloads(ctx context.Context, rosters *rosterKeeper, reload func() (*credentials.Credentials, error)) {
	defer notifyServiceManager("STOPPING=1")
	for status := ""; ; {
		notifyServiceManager("READY=1", "STATUS="+status)
		if !o.waitForReloadRequest(ctx, rosters) {
			return
		}
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an invalid clock
		notifyServiceManager("RELOADING=1", fmt.Sprint("MONOTONIC_USEC=", now.Nano()/1000))
		loaded, err := reload()
		if status = ""; err != nil {
			slog.Error("reload failed, and the previous settings stay in force", "error", err)
			status = "reload failed: " + strings.ReplaceAll(err.Error(), "\n", " ")
			continue
		}
		expiry := loaded.GetExpiry()
		slog.Info("reloaded the cluster file and credentials", "ca", expiry.AuthorityName,
			"trusted_ca_count", expiry.TrustedAuthorityCount, "certificate_expiry", expiry.Certificate)
	}
}

// waitForReloadRequest reports false if ctx has ended.
func (o *Options) waitForReloadRequest(ctx context.Context, rosters *rosterKeeper) bool {
	for {
		select {
		case <-ctx.Done():
			rosters.applyChanges()
			return false
		case <-rosters.changes:
			rosters.applyChanges()
		case <-rosters.retries:
			rosters.applyChanges()
		case <-o.ReloadRequests:
			return true
		}
	}
}
