// The driver for kafkajs. __init__.py says what a driver does.
const fs = require("node:fs");
const readline = require("node:readline");
const { Kafka, logLevel } = require("kafkajs");

/** @typedef {{partition: number, value: string, headers: Record<string, string>}} Order */

const MEMBERS = 2;
const PARTITIONS = 6;
const COMMITS_PER_ABORT = 5;
const [bootstrap, name, ...options] = process.argv.slice(2);
const transactional = options.includes("transactional");
const { CA_FILE, PASSWORD_FILE } = process.env;
const password = PASSWORD_FILE && fs.readFileSync(PASSWORD_FILE, "utf8").trim();
const kafka = new Kafka({
  brokers: bootstrap.split(","),
  ssl: CA_FILE ? { ca: fs.readFileSync(CA_FILE) } : false,
  sasl: password ? { mechanism: "scram-sha-512", username: "client", password } : undefined,
  logLevel: logLevel.WARN,
  logCreator: () => (entry) => console.error(JSON.stringify(entry.log)),
});

/** @type {(event: string, fields: object) => void} */
function emit(event, fields) {
  console.log(JSON.stringify({ event, at: Date.now(), ...fields }));
}

/**
 * The call succeeds or fails as a whole. Its result has an entry for each answer that a broker gave
 * for a partition, which shows when a retry has skipped the partition or sent it anew.
 * @type {(producer: import("kafkajs").Producer, orders: Order[]) => Promise<boolean>}
 */
async function send(producer, orders) {
  try {
    const result = await producer.send({ topic: name, messages: orders });
    const next = new Map(result.map((each) => [each.partition, Number(each.baseOffset)]));
    for (const { partition, value } of orders) {
      const offset = next.get(partition);
      const answers = result.filter((each) => each.partition === partition).length;
      emit("acked", { value, offset: offset ?? -1, answers });
      if (offset !== undefined && offset >= 0) next.set(partition, offset + 1);
    }
    return true;
  } catch (error) {
    for (const { value } of orders) emit("failed", { value, text: String(error) });
    return false;
  }
}

/** @type {() => Promise<import("kafkajs").Producer>} */
async function connectProducer() {
  const producer = kafka.producer({
    idempotent: options.includes("idempotent"),
    ...(transactional && { transactionalId: name, maxInFlightRequests: 1 }),
    metadataMaxAge: Number(process.env.METADATA_MAX_AGE_MS) || undefined,
  });
  try {
    await producer.connect();
    return producer;
  } catch (error) {
    emit("error", { text: `connect: ${error}` });
    return connectProducer();
  }
}

/**
 * kafkajs does not batch, and keeps no order between calls. So this awaits each call, and puts all
 * that has come meanwhile into the next. A failure can leave its sequence numbers wrong for good,
 * so the producer is then replaced.
 * @type {() => Promise<void>}
 */
async function produce() {
  let producer = await connectProducer();
  /** @type {Order[]} */
  const waiting = [];
  let sending = Promise.resolve();
  const sendWaiting = async () => {
    if (!(await send(producer, waiting.splice(0)))) {
      await producer.disconnect();
      producer = await connectProducer();
    }
  };
  readline.createInterface({ input: process.stdin }).on("line", (line) => {
    const [intended, partition, value, due] = line.split(" ");
    emit("sent", { value, partition: +partition, intended: +intended, due: +due });
    waiting.push({
      partition: +partition,
      value,
      headers: +due ? { "baton-deliver-at": due } : {},
    });
    if (waiting.length === 1) sending = sending.then(sendWaiting);
  });
}

/** @type {(member: number) => Promise<void>} */
async function consume(member) {
  const consumer = kafka.consumer({ groupId: name });
  consumer.on(consumer.events.GROUP_JOIN, ({ payload }) =>
    emit("assigned", { member, partitions: payload.memberAssignment[name] ?? [] }),
  );
  consumer.on(consumer.events.COMMIT_OFFSETS, ({ payload }) => {
    for (const { partition, offset } of payload.topics.flatMap((topic) => topic.partitions)) {
      emit("committed", { partition: +partition, offset: +offset });
    }
  });
  consumer.on(consumer.events.CRASH, ({ payload }) => emit("error", { text: `${payload.error}` }));
  await consumer.connect();
  await consumer.subscribe({ topics: [name], fromBeginning: true });
  await consumer.run({
    eachMessage: async ({ partition, message }) =>
      emit("delivered", { member, partition, offset: +message.offset, value: `${message.value}` }),
  });
}

/** @type {(error: unknown) => never} */
function giveUp(error) {
  emit("error", { text: `transaction: ${error}` });
  process.exit(1);
}

/** @type {() => Promise<void>} */
async function relay() {
  const producer = await connectProducer();
  /**
   * Each call has one partition, as kafkajs would retry only a part of several.
   * @type {(partition: number, values: string[]) => Promise<import("kafkajs").Transaction>}
   */
  const copy = async (partition, values) => {
    const transaction = await producer.transaction();
    for (const to of [partition, (partition + 1) % PARTITIONS]) {
      const messages = values.map((value) => ({ partition: to, value }));
      await transaction.send({ topic: `${name}-out`, messages });
    }
    return transaction;
  };
  let commits = 0;
  // After a rejoin, kafkajs fetches again the records that it was handling just then.
  const handledTo = Array(PARTITIONS).fill(0);
  /** @type {(batch: import("kafkajs").Batch) => Promise<void>} */
  const handle = async ({ partition, messages: fetched }) => {
    const messages = fetched.filter((each) => +each.offset >= handledTo[partition]);
    if (messages.length === 0) return;
    if (commits++ % COMMITS_PER_ABORT === 0) await (await copy(partition, ["aborted"])).abort();
    const values = messages.map((each) => `${each.value}`);
    const transaction = await copy(partition, values);
    const offset = `${+messages[messages.length - 1].offset + 1}`;
    const topics = [{ topic: name, partitions: [{ partition, offset }] }];
    await transaction.sendOffsets({ consumerGroupId: name, topics });
    await transaction.commit();
    if (options.includes("careful")) handledTo[partition] = +offset;
  };
  const consumer = kafka.consumer({ groupId: name });
  consumer.on(consumer.events.CRASH, ({ payload }) => giveUp(payload.error));
  // Only a producer's first transaction fences its predecessor, which must precede any read.
  await (await producer.transaction()).abort();
  await consumer.connect();
  await consumer.subscribe({ topics: [name], fromBeginning: true });
  await consumer.run({ autoCommit: false, eachBatch: ({ batch }) => handle(batch).catch(giveUp) });
}

if (transactional) {
  relay().catch(giveUp);
} else {
  for (let member = 0; member < MEMBERS; member++) consume(member);
  produce();
}
