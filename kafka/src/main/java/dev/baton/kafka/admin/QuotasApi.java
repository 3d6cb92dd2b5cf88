package dev.baton.kafka.admin;

import static org.apache.kafka.common.requests.DescribeClientQuotasRequest.MATCH_TYPE_DEFAULT;
import static org.apache.kafka.common.requests.DescribeClientQuotasRequest.MATCH_TYPE_EXACT;
import static org.apache.kafka.common.requests.DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.quota.Quota;
import dev.baton.kafka.quota.QuotaTable;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.EntityData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.EntryData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData.ValueData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** DescribeClientQuotas and AlterClientQuotas. */
public final class QuotasApi {
  /** Keeps one entry of the catalog small. */
  private static final int MAX_CHANGES = 1_000;

  private final Mirror mirror;
  private final MetadataCache metadataCache;

  public QuotasApi(Mirror mirror, MetadataCache metadataCache) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
  }

  public void describe(Exchange exchange, DescribeClientQuotasRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    var response = new DescribeClientQuotasResponseData().setEntries(null);
    ApiError error = Outcomes.obstacleTo(exchange);
    try {
      if (error.isSuccess()) {
        response.setEntries(entries(filterOf(request)));
      }
    } catch (InvalidRequestException e) {
      error = new ApiError(Errors.INVALID_REQUEST, "%.1000s".formatted(e.getMessage()));
    }
    if (error.isFailure()) {
      response.setErrorCode(error.error().code()).setErrorMessage(error.message());
    }
    exchange.answer(response);
  }

  private static Predicate<Map<String, String>> filterOf(DescribeClientQuotasRequestData request) {
    var types = new HashSet<String>();
    var names = new HashMap<String, String>();
    for (var component : request.components()) {
      String type = component.entityType();
      byte how = component.matchType();
      String name = Quota.checkedName(type, component.match());
      if (!types.add(type)) {
        throw new InvalidRequestException("The filter has " + type + " more than once");
      }
      if (component.match() == null
          ? how != MATCH_TYPE_DEFAULT && how != MATCH_TYPE_SPECIFIED
          : how != MATCH_TYPE_EXACT) {
        throw new InvalidRequestException("Match a " + type + " by name, as default or as any");
      }
      if (how != MATCH_TYPE_SPECIFIED) {
        names.put(type, name);
      }
    }
    if (types.contains(ClientQuotaEntity.IP) && types.size() > 1) {
      throw new InvalidRequestException("A filter by ip goes with no user or client-id");
    }
    return entity ->
        entity.keySet().containsAll(types)
            && entity.entrySet().containsAll(names.entrySet())
            && (!request.strict() || entity.size() == types.size());
  }

  private List<EntryData> entries(Predicate<Map<String, String>> filter) {
    var entries = new HashMap<Map<String, String>, EntryData>();
    QuotaTable.in(mirror.catalog().realmConfigs())
        .values()
        .forEach(
            (quota, value) -> {
              if (filter.test(quota.entity())) {
                EntryData entry = entries.computeIfAbsent(quota.entity(), QuotasApi::entryOf);
                entry.values().add(new ValueData().setKey(quota.kind().key).setValue(value));
              }
            });
    return List.copyOf(entries.values());
  }

  private static EntryData entryOf(Map<String, String> entity) {
    var entry = new EntryData();
    entity.forEach(
        (type, name) -> {
          String shown = name.equals(Quota.DEFAULT) ? null : name;
          entry.entity().add(new EntityData().setEntityType(type).setEntityName(shown));
        });
    return entry;
  }

  public void alter(Exchange exchange, AlterClientQuotasRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    var response = new AlterClientQuotasResponseData();
    var outcomes = new Outcomes(exchange, metadataCache, response, List.of());
    var change = new Change();
    for (var asked : request.entries()) {
      var result = new AlterClientQuotasResponseData.EntryData();
      for (var part : asked.entity()) {
        var echo = new AlterClientQuotasResponseData.EntityData();
        result.entity().add(echo.setEntityType(part.entityType()).setEntityName(part.entityName()));
      }
      response.entries().add(result);
      outcomes.attempt(
          asked,
          done -> change.add(asked, done),
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    if (request.validateOnly() || change.size() == 0) {
      change.finish(Replies.OK);
    } else {
      change.commit(exchange);
    }
    outcomes.answerWhenDone();
  }

  /** The good entries of one request, which commit together. */
  private final class Change {
    final Map<String, String> stored = mirror.catalog().realmConfigs();
    final Map<String, String> set = new TreeMap<>();
    final List<String> unset = new ArrayList<>();
    final Set<String> mentioned = new HashSet<>();
    final List<Consumer<Reply>> waiting = new ArrayList<>();
    long quotas = stored.keySet().stream().filter(Quota::isStoredAs).count();

    /** Adds all of the entry, or throws and adds none of it. */
    void add(AlterClientQuotasRequestData.EntryData asked, Consumer<Reply> done) {
      if (size() + asked.ops().size() > MAX_CHANGES) {
        throw new InvalidRequestException("Alter at most " + MAX_CHANGES + " quotas at once");
      }
      var entity = new HashMap<String, @Nullable String>();
      asked.entity().forEach(part -> entity.put(part.entityType(), part.entityName()));
      if (entity.size() < asked.entity().size()) {
        throw new InvalidRequestException("The entity has a type more than once");
      }
      var values = new HashMap<String, String>();
      var removals = new ArrayList<String>();
      for (var op : asked.ops()) {
        Quota quota = Quota.checked(op.key(), entity);
        if (!mentioned.add(quota.storedName())) {
          throw new InvalidRequestException("The request alters this " + op.key() + " twice");
        }
        if (op.remove()) {
          removals.add(quota.storedName());
        } else {
          values.put(quota.storedName(), quota.storedValue(op.value()));
        }
      }
      long added = values.keySet().stream().filter(name -> !stored.containsKey(name)).count();
      if (added > 0 && quotas + added > QuotaTable.MAX_QUOTAS) {
        throw new InvalidRequestException(
            "A realm has at most " + QuotaTable.MAX_QUOTAS + " quotas");
      }
      quotas += added;
      set.putAll(values);
      unset.addAll(removals);
      waiting.add(done);
    }

    int size() {
      return set.size() + unset.size();
    }

    void commit(Exchange exchange) {
      RecordedChange.make(
          mirror,
          exchange,
          Map.of("set", set.toString(), "removed", unset.toString()),
          (core, answer) -> core.topics().onBehalfOf(exchange).configureRealm(set, unset, answer),
          this::finish);
    }

    void finish(Reply reply) {
      waiting.forEach(done -> done.accept(reply));
    }
  }
}
