//go:build mutation

package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

const injectionPollInterval = 25 * time.Millisecond

var injection atomic.Pointer[Injection]

func init() {
	injection.Store(new(Injection))
	if path := os.Getenv(InjectionVariable); path != "" {
		loadInjection(path)
		go func() {
			for range time.Tick(injectionPollInterval) {
				loadInjection(path)
			}
		}()
	}
}

// loadInjection panics on an invalid file, because the test would otherwise run without its fault.
func loadInjection(path string) {
	loaded := new(Injection)
	contents, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(contents, loaded)
	}
	if err != nil {
		panic(fmt.Sprintf("mutation: %s=%q: %v", InjectionVariable, path, err))
	}
	injection.Store(loaded)
}

// GetInjection returns the current Injection.
func GetInjection() Injection { return *injection.Load() }
