package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/platform/poll"
)

// startProfiles writes CPU profiles of the generator, every member, the first
// broker and the last one, if --profile-directory is set. The first broker is a
// relay if there is any. wait returns when the files are complete.
func (g *generator) startProfiles(ctx context.Context, phaseName string, duration time.Duration) (wait func()) {
	var group sync.WaitGroup
	if g.config.profileDirectory == "" {
		return group.Wait
	}
	// The nodes accept only whole seconds.
	duration = max(time.Second, duration.Truncate(time.Second))
	start := func(processName string, writeProfile func(io.Writer) error) {
		group.Go(func() { g.saveProfile(g.getProfilePath(phaseName, processName), writeProfile) })
	}
	start("generator", func(output io.Writer) error { return writeOwnProfile(ctx, duration, output) })
	nodes := slices.Clone(g.cluster.Members())
	if brokers := g.cluster.Brokers(); len(brokers) > 0 {
		nodes = append(nodes, brokers[0], brokers[len(brokers)-1])
	}
	for _, node := range nodes {
		start(node.Name, func(output io.Writer) error { return fetchProfile(ctx, node.PprofAddress, duration, output) })
	}
	return group.Wait
}

// getProfilePath returns "" without --profile-directory.
func (g *generator) getProfilePath(phaseName, processName string) string {
	if g.config.profileDirectory == "" {
		return ""
	}
	return filepath.Join(g.config.profileDirectory, phaseName+"-"+processName+".pprof")
}

func (g *generator) saveProfile(path string, writeProfile func(io.Writer) error) {
	file, err := os.Create(path)
	if err == nil {
		err = errors.Join(writeProfile(file), file.Close())
	}
	if err != nil {
		g.logger.Warn("no CPU profile", "path", path, "error", err)
	}
}

// writeOwnProfile profiles this process for duration, or until ctx ends.
func writeOwnProfile(ctx context.Context, duration time.Duration, output io.Writer) error {
	if err := pprof.StartCPUProfile(output); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	poll.Sleep(ctx, duration)
	return nil
}

func fetchProfile(ctx context.Context, address string, duration time.Duration, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, duration+time.Minute)
	defer cancel()
	url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", address, duration/time.Second)
	query, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(query)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s returned %s", url, response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
