// Command links times plain TCP transfers between the brokers' machines and the members', which is the network's limit for a job start.
//
// Without arguments it serves. With addresses, it transfers an equal share to or from each at once, and prints the seconds that this took.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"time"

	"golang.org/x/sync/errgroup"
)

// sizes is the header of a request, which its uploaded bytes follow.
type sizes struct{ UploadBytes, DownloadBytes int64 }

func writeZeros(output io.Writer, count int64) (err error) {
	zeros := make([]byte, 256<<10)
	for ; count > 0 && err == nil; count -= int64(len(zeros)) {
		_, err = output.Write(zeros[:min(count, int64(len(zeros)))])
	}
	return err
}

func serveTransfer(connection net.Conn) error {
	defer connection.Close()
	var request sizes
	if err := binary.Read(connection, binary.BigEndian, &request); err != nil {
		return err
	}
	if _, err := io.CopyN(io.Discard, connection, request.UploadBytes); err != nil {
		return err
	}
	return writeZeros(connection, request.DownloadBytes)
}

func runTransfer(address string, request sizes, startTime time.Time) error {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	time.Sleep(time.Until(startTime))
	if err := errors.Join(binary.Write(connection, binary.BigEndian, request), writeZeros(connection, request.UploadBytes)); err != nil {
		return err
	}
	count, err := io.Copy(io.Discard, connection)
	if err == nil && count != request.DownloadBytes {
		err = fmt.Errorf("%s sent %d bytes, expected %d", address, count, request.DownloadBytes)
	}
	return err
}

func main() {
	listenAddress := flag.String("listen", ":7399", "the address on which to serve")
	uploadBytes := flag.Int64("upload", 0, "the bytes to send")
	downloadBytes := flag.Int64("download", 0, "the bytes to receive")
	startSeconds := flag.Int64("start", time.Now().Unix()+1, "the Unix time at which all machines start")
	flag.Parse()
	if flag.NArg() == 0 {
		listener, err := net.Listen("tcp", *listenAddress)
		for err == nil {
			var connection net.Conn
			if connection, err = listener.Accept(); err == nil {
				go func() {
					if err := serveTransfer(connection); err != nil {
						log.Print(err)
					}
				}()
			}
		}
		log.Fatal(err)
	}
	startTime, share := time.Unix(*startSeconds, 0), sizes{*uploadBytes / int64(flag.NArg()), *downloadBytes / int64(flag.NArg())}
	if time.Now().After(startTime) {
		log.Fatalf("-start %d has passed", *startSeconds)
	}
	var group errgroup.Group
	for _, address := range flag.Args() {
		group.Go(func() error { return runTransfer(address, share, startTime) })
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%.3f\n", time.Since(startTime).Seconds())
}
