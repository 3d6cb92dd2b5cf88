// What the Go drivers share: their arguments, their input and their output.
// ../__init__.py says what a driver does.
package main

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	members   = 2
	user      = "client"
	dueHeader = "baton-deliver-at"
)

var (
	bootstrap = strings.Split(os.Args[1], ",")
	name      = os.Args[2]
	options   = os.Args[3:]
)

type fields map[string]any

type order struct {
	partition int
	value     string
	due       []byte // Nil unless the message is scheduled.
}

// Set by a driver whose library has transactions.
var relay func() error

func main() {
	if slices.Contains(options, "transactional") {
		giveUp(relay())
	}
	for member := range members {
		go consume(member)
	}
	send := newProducer()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var next order
		var intended, due int64
		must(fmt.Sscan(lines.Text(), &intended, &next.partition, &next.value, &due))
		if due != 0 {
			next.due = strconv.AppendInt(nil, due, 10)
		}
		emit("sent", fields{"value": next.value, "partition": next.partition, "intended": intended, "due": due})
		send(next)
	}
	select {}
}

func emit(event string, line fields) {
	line["event"], line["at"] = event, time.Now().UnixMilli()
	fmt.Printf("%s\n", must(json.Marshal(line)))
}

func settled(value []byte, offset int64, failure error) {
	if failure == nil {
		emit("acked", fields{"value": string(value), "offset": offset})
	} else {
		emit("failed", fields{"value": string(value), "text": failure.Error()})
	}
}

func delivered(member, partition int, offset int64, value []byte) {
	emit("delivered", fields{"member": member, "partition": partition, "offset": offset, "value": string(value)})
}

func report(event, call string, failure error) {
	if failure != nil {
		emit(event, fields{"text": call + ": " + failure.Error()})
	}
}

func giveUp(failure error) {
	report("error", "transaction", failure)
	os.Exit(1)
}

// Nil unless the realm is secure.
func login() (encryption *tls.Config, password string) {
	authorities, secure := os.LookupEnv("CA_FILE")
	if !secure {
		return nil, ""
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(authorities)))
	return &tls.Config{RootCAs: roots}, strings.TrimSpace(string(must(os.ReadFile(os.Getenv("PASSWORD_FILE")))))
}

func must[T any](value T, failure error) T {
	if failure != nil {
		panic(failure)
	}
	return value
}
