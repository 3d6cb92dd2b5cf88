// The driver for Sarama.
package main

import (
	"context"
	"log"
	"os"
	"slices"
	"sync"

	"github.com/IBM/sarama"
	"github.com/xdg-go/scram"
)

const (
	partitions      = 6
	commitsPerAbort = 5
)

func init() {
	relay = runPipeline
	sarama.Logger = log.New(os.Stderr, "", log.Lmicroseconds)
}

func settings() *sarama.Config {
	config := sarama.NewConfig()
	if slices.Contains(options, "own-id") {
		config.ClientID = "parcels"
	}
	if encryption, password := login(); encryption != nil {
		config.Net.TLS.Enable, config.Net.TLS.Config = true, encryption
		config.Net.SASL.Enable, config.Net.SASL.Mechanism = true, sarama.SASLTypeSCRAMSHA512
		config.Net.SASL.User, config.Net.SASL.Password = user, password
		config.Net.SASL.SCRAMClientGeneratorFunc = func() sarama.SCRAMClient { return &scramClient{} }
	}
	return config
}

type scramClient struct{ *scram.ClientConversation }

func (client *scramClient) Begin(user, password, authorized string) error {
	client.ClientConversation = must(scram.SHA512.NewClient(user, password, authorized)).NewConversation()
	return nil
}

func producerSettings() *sarama.Config {
	config := settings()
	config.Producer.Partitioner = sarama.NewManualPartitioner
	config.Producer.Return.Successes = true
	if slices.Contains(options, "idempotent") {
		config.Producer.Idempotent = true
		config.Producer.RequiredAcks = sarama.WaitForAll
		config.Net.MaxOpenRequests = 1
	}
	return config
}

func newProducer() func(order) {
	producer := must(sarama.NewAsyncProducer(bootstrap, producerSettings()))
	go func() {
		for {
			select {
			case stored := <-producer.Successes():
				settled(must(stored.Value.Encode()), stored.Offset, nil)
			case failure := <-producer.Errors():
				settled(must(failure.Msg.Value.Encode()), -1, failure.Err)
			}
		}
	}()
	return func(next order) {
		message := &sarama.ProducerMessage{Topic: name, Partition: int32(next.partition), Value: sarama.StringEncoder(next.value)}
		if next.due != nil {
			message.Headers = []sarama.RecordHeader{{Key: []byte(dueHeader), Value: next.due}}
		}
		producer.Input() <- message
	}
}

func consume(member int) {
	config := settings()
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	config.Consumer.Return.Errors = true
	group := must(sarama.NewConsumerGroup(bootstrap, name, config))
	go func() {
		// By default these are only logged.
		for failure := range group.Errors() {
			report("notice", "group", failure)
		}
	}()
	for {
		report("error", "consume", group.Consume(context.Background(), []string{name}, handler(member)))
	}
}

type handler int

func (member handler) Setup(session sarama.ConsumerGroupSession) error {
	emit("assigned", fields{"member": member, "partitions": append([]int32{}, session.Claims()[name]...)})
	return nil
}

func (member handler) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for got := range claim.Messages() {
		delivered(int(member), int(got.Partition), got.Offset, got.Value)
		session.MarkMessage(got, "")
	}
	return nil
}

func (handler) Cleanup(sarama.ConsumerGroupSession) error { return nil }

// Its partitions take turns with the one producer.
type pipeline struct {
	handler
	sync.Mutex
	producer sarama.SyncProducer
	commits  int
}

func runPipeline() error {
	config := producerSettings()
	config.Producer.Transaction.ID = name
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	config.Consumer.Offsets.AutoCommit.Enable = false
	config.Consumer.IsolationLevel = sarama.ReadCommitted
	producer, failure := sarama.NewSyncProducer(bootstrap, config)
	if failure != nil {
		return failure
	}
	group := must(sarama.NewConsumerGroup(bootstrap, name, config))
	member := &pipeline{producer: producer}
	for {
		report("notice", "consume", group.Consume(context.Background(), []string{name}, member))
	}
}

func (member *pipeline) ConsumeClaim(_ sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for first := range claim.Messages() {
		member.Lock()
		records := []*sarama.ConsumerMessage{first}
		for len(claim.Messages()) > 0 {
			records = append(records, <-claim.Messages())
		}
		if member.commits%commitsPerAbort == 0 {
			member.copy([]*sarama.ConsumerMessage{{Partition: first.Partition, Value: []byte("aborted")}})
			orGiveUp(member.producer.AbortTxn())
		}
		member.commits++
		member.copy(records)
		orGiveUp(member.producer.AddMessageToTxn(records[len(records)-1], name, nil))
		orGiveUp(member.producer.CommitTxn())
		member.Unlock()
	}
	return nil
}

func (member *pipeline) copy(records []*sarama.ConsumerMessage) {
	orGiveUp(member.producer.BeginTxn())
	var copies []*sarama.ProducerMessage
	for _, got := range records {
		for _, partition := range []int32{got.Partition, (got.Partition + 1) % partitions} {
			copies = append(copies, &sarama.ProducerMessage{Topic: name + "-out", Partition: partition, Value: sarama.ByteEncoder(got.Value)})
		}
	}
	if slices.Contains(options, "careful") {
		for _, each := range copies {
			_, _, failure := member.producer.SendMessage(each)
			orGiveUp(failure)
		}
	} else if failures, failed := member.producer.SendMessages(copies).(sarama.ProducerErrors); failed {
		giveUp(failures[0])
	}
}

func orGiveUp(failure error) {
	if failure != nil {
		giveUp(failure)
	}
}
