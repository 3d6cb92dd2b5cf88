package dev.baton.control.salvage;

import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.LastWord;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.util.List;
import java.util.Optional;

/**
 * Where a lost partition goes on. It is all that {@link RecoveredState} needs of an order, whether
 * that came from {@code recover} or from {@code abandon}.
 *
 * @param lost the partition's latest known route
 * @param leg its number lies beyond every leg that the lost disks can have reached
 * @param former the other nodes that hold history, unless those are the ones that the route names
 * @param timeS that of the leap. See {@link RecoveryJumps}, also for {@code fewUntimedLeaps}
 * @param startsEmpty whether the partition begins where new records do, with no gap before them
 * @param lastWord what the lost leader last said of the surviving copies, if that is known
 */
public record NextLeg(
    Route lost,
    Leg leg,
    Optional<List<Seats>> former,
    long timeS,
    boolean fewUntimedLeaps,
    boolean startsEmpty,
    Optional<LastWord> lastWord) {

  static NextLeg of(Inquiry.Recover order) {
    return new NextLeg(
        order.getLost(),
        order.getNext(),
        Optional.of(order.getFormerList()),
        order.getLeapTimeS(),
        order.getFewUntimedLeaps(),
        /* startsEmpty= */ false,
        Optional.empty());
  }

  public static NextLeg of(Inquiry.SalvageOrBuilder order) {
    long highest = Math.max(order.getLost().getLeg().getNumber(), order.getHighestLeg());
    return new NextLeg(
        order.getLost(),
        order.getNext().toBuilder().setNumber(highest + 1 + RecoveryJumps.LEG).build(),
        Optional.empty(),
        order.getLeapTimeS(),
        order.getFewUntimedLeaps(),
        /* startsEmpty= */ order.getIndex() < 0 && order.getSurveyedCount() == 0,
        Optional.of(order.getLastWord()).filter(_ -> order.hasLastWord()));
  }

  /** Where new records begin, given the end of those that are kept. */
  public long resumeOffset(long endOffset) {
    long reached = startsEmpty ? lost.getSealOffset() : endOffset;
    return RecoveryJumps.resumeOffset(reached, leg.getNumber(), timeS, fewUntimedLeaps);
  }
}
