package dev.baton.bench;

import dev.baton.bench.load.Load;
import dev.baton.bench.load.Preset;
import dev.baton.bench.load.Share;
import dev.baton.bench.run.BenchException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses flags the same way under whichever command line hosts the bench. */
final class Converters {
  private Converters() {}

  static final class Durations implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return Quantities.parseTime(text);
    }
  }

  static final class Sizes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return Quantities.parseBytes(text);
    }
  }

  static final class Shares implements ITypeConverter<Share> {
    private static final Pattern FORM = Pattern.compile("([0-9]{1,6})/([0-9]{1,6})");

    @Override
    public Share convert(String text) {
      Matcher parts = FORM.matcher(text);
      if (!parts.matches()) {
        throw new TypeConversionException("'" + text + "' is not a part such as 1/4");
      }
      try {
        return new Share(Integer.parseInt(parts.group(1)) - 1, Integer.parseInt(parts.group(2)));
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(BenchException.reasonFor(e));
      }
    }
  }

  static final class Presets implements ITypeConverter<Preset> {
    @Override
    public Preset convert(String text) {
      return choose(Preset.values(), text);
    }
  }

  static final class Protocols implements ITypeConverter<Load.Protocol> {
    @Override
    public Load.Protocol convert(String text) {
      return choose(Load.Protocol.values(), text);
    }
  }

  static final class CommitStyles implements ITypeConverter<Load.CommitStyle> {
    @Override
    public Load.CommitStyle convert(String text) {
      return choose(Load.CommitStyle.values(), text);
    }
  }

  private static <E extends Enum<E>> E choose(E[] choices, String text) {
    List<String> names =
        Arrays.stream(choices)
            .map(e -> e.name().toLowerCase(Locale.ROOT).replace('_', '-'))
            .toList();
    if (!names.contains(text)) {
      throw new TypeConversionException("'" + text + "' is not one of " + String.join(", ", names));
    }
    return choices[names.indexOf(text)];
  }
}
