package adminclient

import (
	"fmt"
	"sync/atomic"

	"holloway.example/rootcast/internal/kv"
)

// Reloader is a Client that follows a rotation of its certificates, and a replacement of all members. It is safe for concurrent use.
type Reloader struct {
	clusterFile, credentialsFile string
	client                       atomic.Pointer[Client]
}

// NewReloader reads the files as Load does.
func NewReloader(clusterFile, credentialsFile string) (*Reloader, error) {
	r := &Reloader{clusterFile: clusterFile, credentialsFile: credentialsFile}
	return r, r.loadFiles()
}

func (r *Reloader) loadFiles() error {
	loaded, err := Load(r.clusterFile, r.credentialsFile)
	if err == nil {
		r.client.Store(loaded)
	}
	return err
}

// CallWithReload reads the files again if call reached no member that executed it. If certificates were the cause, it repeats call once.
func CallWithReload[Result any](r *Reloader, call func(*Client) (Result, error)) (Result, error) {
	result, err := call(r.client.Load())
	if !isIncompatible(err) && !kv.IsRetryable(err) {
		return result, err
	}
	if loadErr := r.loadFiles(); loadErr != nil {
		// Not wrapped: the class of the error describes the call.
		return result, fmt.Errorf("%w; reloading failed: %s", err, loadErr.Error())
	}
	if isIncompatible(err) {
		return call(r.client.Load())
	}
	return result, err
}
