// The driver for kafka-go.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"github.com/segmentio/kafka-go"
	"github.com/segmentio/kafka-go/sasl/scram"
)

var logger = log.New(os.Stderr, "", log.Lmicroseconds)

func dialer() *kafka.Dialer {
	dialer := *kafka.DefaultDialer
	if encryption, password := login(); encryption != nil {
		dialer.TLS, dialer.SASLMechanism = encryption, must(scram.Mechanism(scram.SHA512, user, password))
	}
	return &dialer
}

// By default a writer asks for no acknowledgement, and gathers a batch for a second.
func newProducer() func(order) {
	secured := dialer()
	writer := &kafka.Writer{
		Addr:         kafka.TCP(bootstrap...),
		Topic:        name,
		Transport:    &kafka.Transport{TLS: secured.TLS, SASL: secured.SASLMechanism},
		Balancer:     kafka.BalancerFunc(func(message kafka.Message, _ ...int) int { return message.Partition }),
		RequiredAcks: kafka.RequireAll,
		BatchTimeout: 5 * time.Millisecond,
		Async:        true,
		ErrorLogger:  logger,
		Completion: func(messages []kafka.Message, failure error) {
			for _, message := range messages {
				settled(message.Value, message.Offset, failure)
			}
		},
	}
	return func(next order) {
		message := kafka.Message{Partition: next.partition, Value: []byte(next.value)}
		if next.due != nil {
			message.Headers = []kafka.Header{{Key: dueHeader, Value: next.due}}
		}
		if failure := writer.WriteMessages(context.Background(), message); failure != nil {
			settled(message.Value, -1, failure)
		}
	}
}

// A Reader with a group id does the same inside, but does not tell of its assignments.
func consume(member int) {
	group := must(kafka.NewConsumerGroup(kafka.ConsumerGroupConfig{
		ID: name, Brokers: bootstrap, Dialer: dialer(), Topics: []string{name}, ErrorLogger: logger,
	}))
	for {
		generation, failure := group.Next(context.Background())
		if failure != nil {
			report("error", "join", failure)
			continue
		}
		partitions := []int{}
		for _, own := range generation.Assignments[name] {
			partitions = append(partitions, own.ID)
		}
		emit("assigned", fields{"member": member, "partitions": partitions})
		for _, own := range generation.Assignments[name] {
			generation.Start(func(term context.Context) { read(term, generation, member, own) })
		}
	}
}

func read(term context.Context, generation *kafka.Generation, member int, own kafka.PartitionAssignment) {
	reader := kafka.NewReader(kafka.ReaderConfig{
		Brokers: bootstrap, Dialer: dialer(), Topic: name, Partition: own.ID, ErrorLogger: logger,
	})
	// Closing waits for the fetch in flight.
	defer func() { go reader.Close() }()
	report("error", "seek", reader.SetOffset(own.Offset))
	var committedAt time.Time
	for {
		got, failure := reader.ReadMessage(term)
		if term.Err() != nil {
			return
		}
		if failure != nil {
			report("error", "read", failure)
			continue
		}
		delivered(member, got.Partition, got.Offset, got.Value)
		if time.Since(committedAt) > time.Second {
			committedAt = time.Now()
			failure = generation.CommitOffsets(map[string]map[int]int64{name: {own.ID: got.Offset + 1}})
			if report("error", "commit", failure); failure == nil {
				emit("committed", fields{"partition": own.ID, "offset": got.Offset + 1})
			}
		}
	}
}
