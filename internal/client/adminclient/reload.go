package adminclient

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// reloader holds the Client of the latest valid contents of a cluster file and a credentials file. It is safe for concurrent use.
type reloader struct {
	clusterFile, credentialsFile string
	current                      atomic.Pointer[Client]

	mutex sync.Mutex
	// fileInfos describes the files as they were before current was read from them.
	fileInfos []os.FileInfo
}

// LoadWithReload is Load for a client that follows a rotation of its certificates, and a replacement of all members.
// After each failed attempt of a request to the leader, it reads the files again if they have changed.
func LoadWithReload(clusterFile, credentialsFile string) (*Client, error) {
	r := &reloader{clusterFile: clusterFile, credentialsFile: credentialsFile}
	err := r.loadChangedFiles()
	return r.current.Load(), err
}

// loadChangedFiles does nothing if r is nil. After an error, current is unchanged.
func (r *reloader) loadChangedFiles() error {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var fileInfos []os.FileInfo
	for _, path := range []string{r.clusterFile, r.credentialsFile} {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		fileInfos = append(fileInfos, info)
	}
	if slices.EqualFunc(fileInfos, r.fileInfos, func(a, b os.FileInfo) bool {
		return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
	}) {
		return nil
	}
	loaded, err := Load(r.clusterFile, r.credentialsFile)
	if err != nil {
		return err
	}
	loaded.reloader, r.fileInfos = r, fileInfos
	r.current.Store(loaded)
	return nil
}

// findReloaded returns a copy of c with the contents of newer files, or nil if none have been loaded.
func (c *Client) findReloaded() *Client {
	if c.reloader == nil || c.reloader.current.Load().cluster == c.cluster {
		return nil
	}
	reloaded := *c.reloader.current.Load()
	reloaded.replyTimeout = c.replyTimeout
	return &reloaded
}
