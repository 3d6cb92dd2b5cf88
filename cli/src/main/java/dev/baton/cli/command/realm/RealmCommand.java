package dev.baton.cli.command.realm;

import dev.baton.cli.option.Output;
import dev.baton.cli.option.Target;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** What every command that talks to a realm takes: where that is, and how to print. */
abstract class RealmCommand implements Callable<Integer> {
  @Mixin final Target target = new Target();
  @Mixin final Output output = new Output();
}
