package dev.baton.sim.load;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The runs that have names, each as its options. */
final class Scenarios {
  private static final String REAL_HOSTS =
      "--cores 3 --disk 240 --journal-weight 4 --packets 43000 --round-trip 2.5";
  private static final String NORTHWIND =
      "--old 60 --new 90 --partitions 24000 --producers 40000 --warm-up 5 --seconds 30 "
          + REAL_HOSTS;

  private static final String WEAK_SOURCE =
      "--rate 150000 --history 3000 --weak-node 1 --weak-in CPU --seconds 30 " + REAL_HOSTS;

  /** The measured runs had warmed up for 100 s, which fills their journals and leaves a history. */
  private static final String RATIONED = "--history 3600 --storm 3 ";

  static final SequencedMap<String, String> ALL = new LinkedHashMap<>();

  static {
    ALL.put(
        "depot",
        "--old 3 --new 5 --partitions 1200 --producers 300 --width 40 --rate 20000 --thin 10 --seconds 20");
    ALL.put(
        "shared-disk",
        "--rate 150000 --history 3000 --storm 3 --one-disk --disk 920 --journal-weight 4");
    ALL.put("one-machine", ALL.get("shared-disk") + " --journal-weight 1 --one-cpu --cores 15");
    ALL.put("disk-90", RATIONED + "--disk 54");
    ALL.put("cpu-90", RATIONED + "--cores 1");
    ALL.put("packets-90", RATIONED + "--packets 20000");
    ALL.put("weak-disks", RATIONED + "--disk 70 --weak 2 --weak-in DISK");
    ALL.put("weak-cpus", RATIONED + "--cores 1.3 --weak 2 --weak-in CPU");
    ALL.put("weak-packets", RATIONED + "--packets 26000 --weak 2 --weak-in PACKETS");
    ALL.put("kills", RATIONED + "--disk 70 --kills 4");
    ALL.put("away", "--control --history 3600 --disk 70 --kills 1 --away 8");
    ALL.put("ramp", "--control --new 0 --history 3600 --disk 54 --surge 60 --surge-to 4 --ramp");
    ALL.put("surge", "--control --new 0 --history 3600 --disk 61 --surge 30 --seconds 150");
    ALL.put("halved", "--control --new 0 --history 3600 --disk 61 --halve 30 --seconds 100");
    ALL.put(
        "narrow-link",
        "--old 3 --new 3 --partitions 24 --producers 1 --width 24 --rate 660 --history 150 --thin 1 --thin-partitions 1 --link 20 --hold --warm-up 5 --seconds 30");
    ALL.put("tenth", "--rate 150000 --storm 8 " + REAL_HOSTS);
    ALL.put(
        "weak-hosts",
        "--control --old 12 --new 0 --partitions 4800 --producers 8000 --rate 180000 --weak 3 --weak-in CPU --weak-share 0.28 --warm-up 6 --seconds 18 "
            + REAL_HOSTS);
    ALL.put(
        "upgrade",
        "--control --old 9 --new 0 --rate 90000 --history 2000 --upgrade --seconds 10 --move-limit 400 "
            + REAL_HOSTS);
    ALL.put(
        "weak-upgrade",
        "--control --new 0 --history 3600 --disk 70 --weak-node 3 --weak-in DISK --upgrade --seconds 10 --move-limit 400");
    ALL.put("weak-source", WEAK_SOURCE);
    ALL.put("weak-way-back", WEAK_SOURCE + " --back");
    ALL.put(
        "northwind",
        "--rate 750000 --history 20000 --shared-hosts --weak 15 --weak-in CPU,PACKETS "
            + NORTHWIND);
  }

  private Scenarios() {}

  static String optionsOf(String name) {
    String options = ALL.get(name);
    if (options == null) {
      throw new IllegalArgumentException(
          "no scenario is called " + name + ". There are " + ALL.keySet());
    }
    return options;
  }
}
