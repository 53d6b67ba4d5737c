"""What tests Kedge. Nothing here ships."""
