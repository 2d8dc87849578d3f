package io.ltq.engine.rdf;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ByteSearchTest {
    private static final int LENGTH = 20;

    @Test
    void classifiesEveryByteValueAtEveryIndex() {
        byte[] bytes = new byte[LENGTH];
        for (int value = 0; value < 256; value++) {
            for (int index = 1; index < LENGTH; index++) {
                Arrays.fill(bytes, (byte) ' ');
                bytes[index] = (byte) value;
                boolean isPlain = value >= ' ' && value < 0x80 && value != '"' && value != '\\';
                assertThat(ByteSearch.findPlainTextEnd(bytes, 1, '"')).isEqualTo(isPlain ? LENGTH : index);
                assertThat(ByteSearch.findEither(bytes, 1, LENGTH, '?', '#'))
                        .isEqualTo(value == '?' || value == '#' ? index : LENGTH);
            }
        }
    }

    @Test
    void agreesWithCharacterClassesForEveryByteValueAtEveryIndex() {
        byte[] bytes = new byte[LENGTH];
        for (int value = 0; value < 256; value++) {
            for (int index = 1; index < LENGTH; index++) {
                Arrays.fill(bytes, (byte) 'a');
                bytes[index] = (byte) value;
                boolean isPlain = value >= ' ' && value < 0x80 && value != '\'' && value != '\\';
                assertThat(ByteSearch.findPlainTextEnd(bytes, 1, '\'')).isEqualTo(isPlain ? LENGTH : index);
                assertThat(ByteSearch.findIriEnd(bytes, 1))
                        .isEqualTo(TurtleCharacters.isAsciiIriByte(bytes[index]) ? LENGTH : index);
                assertThat(ByteSearch.findNameEnd(bytes, 1))
                        .isEqualTo(TurtleCharacters.isAsciiNameByte(bytes[index]) ? LENGTH : index);
            }
        }
    }

    @Test
    void findsPairAtEveryIndexOfRange() {
        for (int index = 0; index < LENGTH + 2; index++) {
            byte[] bytes = new byte[2 * LENGTH];
            bytes[index] = '/';
            bytes[index + 1] = '.';
            assertThat(ByteSearch.mayContainPair(bytes, 1, LENGTH, '/', '.')).isEqualTo(index >= 1 && index < LENGTH);
        }
    }
}
