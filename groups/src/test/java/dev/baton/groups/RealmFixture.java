package dev.baton.groups;

import dev.baton.core.proto.Topic;

/** A realm with one topic, and a client of node 1, which coordinates every group at first. */
abstract class RealmFixture {
  final FakeRealm realm = new FakeRealm();
  final Topic orders = realm.topic(Connection.TOPIC, 2);
  final FakeShard shard = realm.shardOf(Connection.GROUP);
  final Connection client = new Connection(realm.one);
}
