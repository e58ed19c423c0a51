package dev.knotwork.code.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Properties;
import org.junit.jupiter.api.Test;

class ChangeableSettingsTest {
    @Test
    void aPropertyThatOnlyTheDefaultsHoldIsSeen() {
        Properties original = System.getProperties();
        Properties defaults = new Properties();
        Properties layered = new Properties(defaults);
        layered.putAll(original);
        ChangeableSettings beforeLayering = new ChangeableSettings();
        try {
            System.setProperties(layered);
            ChangeableSettings beforeFilling = new ChangeableSettings();

            defaults.setProperty("desk", "rates");

            assertThat(beforeLayering.areUnchanged()).isFalse();
            assertThat(beforeFilling.areUnchanged()).isFalse();
        } finally {
            System.setProperties(original);
        }
    }
}
