// Package e2e tests Rootcast through its client and command line, with every node in its own process.
package e2e
