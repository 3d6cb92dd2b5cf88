package dev.baton.faults.suite;

import dev.baton.faults.trial.Setup;
import dev.baton.faults.trial.Trial;
import java.io.IOException;

/** A trial with a name. */
public record Scenario(String name, String summary, Setup setup, Trial.Script script) {
  public void run(Session session, long seed) throws IOException, InterruptedException {
    session.run(name, setup, seed, script);
  }
}
