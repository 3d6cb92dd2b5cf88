// The driver for Sarama.
package main

import (
	"context"
	"log"
	"os"
	"slices"

	"github.com/IBM/sarama"
	"github.com/xdg-go/scram"
)

func init() {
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

func newProducer() func(order) {
	config := settings()
	config.Producer.Partitioner = sarama.NewManualPartitioner
	config.Producer.Return.Successes = true
	if slices.Contains(options, "idempotent") {
		config.Producer.Idempotent = true
		config.Producer.RequiredAcks = sarama.WaitForAll
		config.Net.MaxOpenRequests = 1
	}
	producer := must(sarama.NewAsyncProducer(bootstrap, config))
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
